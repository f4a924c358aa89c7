package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path"
	"slices"
	"sync"
	"syscall"
)

// ErrSyncFailed marks a failed sync under Guard. The file may have lost writes, so
// it cannot be waited out, and it never matches ErrFull, whatever its cause.
var ErrSyncFailed = errors.New("a sync failed, so check the disk and restart the node")

// Guard sorts a real disk's failures into the three kinds that a node can act on:
//
//   - A block that cannot be read, on a disk that otherwise works, reads as bytes
//     that fail every checksum. So the node goes on, and looks for another copy.
//   - No room. A full disk and a spent quota both match ErrFull, and can be waited out.
//   - Anything else stops the node. That includes every failed sync, and failed reads
//     when nothing else can be read of a large file, or of a small file's folder.
//
// No probe can tell a bad sector from an error that will pass. So a store keeps what
// it cannot read until it holds a verified copy, and Guard never writes over it by itself.
func Guard(fs FS, log *slog.Logger) FS { return guardedFS{fs, log} }

// unreadable is what Guard gives in place of a block. It is not zeros, which mean "never written".
var unreadable = bytes.Repeat([]byte("\xffunread\xff"), Align/8)

// HasUnreadable reports whether bytes that were read under Guard, from a block
// boundary on, include a block that the disk could not give. The last may be short.
func HasUnreadable(read []byte) bool {
	for block := range slices.Chunk(read, Align) {
		if bytes.HasPrefix(unreadable, block) {
			return true
		}
	}
	return false
}

// IsMediaError reports whether err is how a system reports a bad sector. Linux gives
// ENODATA or EILSEQ to a direct read, and EIO to one through the page cache.
func IsMediaError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENODATA) || errors.Is(err, syscall.EILSEQ)
}

func quotaAsFull(err error) error {
	if errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", err, ErrFull)
	}
	return err
}

func syncError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrSyncFailed, err.Error())
}

type guardedFS struct {
	FS
	log *slog.Logger
}

func (g guardedFS) open(open func(string) (File, error), name string) (File, error) {
	f, err := open(name)
	if err != nil {
		return nil, quotaAsFull(err)
	}
	return &guardedFile{File: f, fs: g.FS, name: name, log: g.log}, nil
}

func (g guardedFS) Create(name string) (File, error)       { return g.open(g.FS.Create, name) }
func (g guardedFS) Open(name string) (File, error)         { return g.open(g.FS.Open, name) }
func (g guardedFS) CreateDirect(name string) (File, error) { return g.open(g.FS.CreateDirect, name) }
func (g guardedFS) OpenDirect(name string) (File, error)   { return g.open(g.FS.OpenDirect, name) }
func (g guardedFS) Rename(from, to string) error           { return quotaAsFull(g.FS.Rename(from, to)) }
func (g guardedFS) MkdirAll(dir string) error              { return quotaAsFull(g.FS.MkdirAll(dir)) }
func (g guardedFS) SyncDir(dir string) error               { return syncError(g.FS.SyncDir(dir)) }

type guardedFile struct {
	File
	fs   FS
	name string
	log  *slog.Logger
	bad  sync.Map // the offsets of blocks that were found unreadable, until a write to a part of them
}

func (f *guardedFile) Sync() error                  { return syncError(f.File.Sync()) }
func (f *guardedFile) Truncate(size int64) error    { return quotaAsFull(f.File.Truncate(size)) }
func (f *guardedFile) Preallocate(size int64) error { return quotaAsFull(f.File.Preallocate(size)) }

func (f *guardedFile) Punch(offset, length int64) error {
	return quotaAsFull(f.File.Punch(offset, length))
}

func (f *guardedFile) Unpunch(offset, length int64) error {
	return quotaAsFull(f.File.Unpunch(offset, length))
}

func blockOf(offset int64) int64 { return offset / Align * Align }

func (f *guardedFile) ReadAt(p []byte, offset int64) (int, error) {
	if n, err := f.File.ReadAt(p, offset); !IsMediaError(err) {
		return n, err
	}
	size, err := f.Size()
	if err != nil {
		return 0, err
	}
	block, n := AlignedBuffer(Align), 0
	for at := offset; at < min(offset+int64(len(p)), size); at = offset + int64(n) {
		if _, err := f.readBlock(block, blockOf(at), size); err != nil {
			return n, err
		}
		n += copy(p[n:], block[at%Align:min(Align, size-blockOf(at))])
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// readBlock fills block from a file of this size, and reports whether it is a bad one. It is bad only
// if it fails before and after another block was read.
func (f *guardedFile) readBlock(block []byte, at, size int64) (bad bool, err error) {
	err = f.tryBlock(block, at)
	if !IsMediaError(err) || !f.readsElsewhere(block, at, size) {
		return false, err
	}
	if err := f.tryBlock(block, at); !IsMediaError(err) {
		return false, err
	}
	if _, known := f.bad.LoadOrStore(at, true); !known {
		f.log.Warn("a block cannot be read; looking for another copy. Replace the disk if there are more", "file", f.name, "offset", at, "error", err)
	}
	copy(block, unreadable)
	return true, nil
}

func (f *guardedFile) tryBlock(block []byte, at int64) error {
	n, err := f.File.ReadAt(block, at)
	if errors.Is(err, io.EOF) {
		clear(block[n:])
		return nil
	}
	return err
}

// fewBlocks is how many failed probes bad sectors may explain. The probes double their distance,
// so they reach this many in a file with some tens of KiB written.
const fewBlocks = 4

// readsElsewhere reports whether the disk gives some other block, if the file has
// one. Zeros prove nothing: a file system makes them up for space that was never written.
func (f *guardedFile) readsElsewhere(scratch []byte, failed, size int64) bool {
	f.DropCache() // the page cache would answer for a dead disk
	others := []int64{0, blockOf(size / 2), blockOf(size - 1)}
	for distance := int64(Align); distance < size; distance *= 2 {
		others = append(others, failed-distance, failed+distance)
	}
	slices.Sort(others)
	blank, failures := 0, 0
	for _, at := range slices.Compact(others) {
		switch {
		case at == failed || at < 0 || at >= size:
		case f.tryBlock(scratch, at) != nil:
			failures++
		case allZero(scratch):
			blank++
		default:
			return true
		}
	}
	// So little may have been written that bad sectors cover it all.
	return failures <= min(blank, 1) || failures <= fewBlocks && f.readsNextDoor(scratch)
}

// readsNextDoor reports whether the disk gives the first block of another file in the folder.
func (f *guardedFile) readsNextDoor(scratch []byte) bool {
	dir := path.Dir(f.name)
	names, _ := f.fs.List(dir) // a folder that cannot be listed shows no working disk
	names = slices.DeleteFunc(names, func(name string) bool { return name == path.Base(f.name) })
	return slices.ContainsFunc(names, func(name string) bool {
		other, err := f.fs.Open(path.Join(dir, name))
		if err != nil {
			return false
		}
		defer other.Close()
		other.DropCache()
		n, err := other.ReadAt(scratch, 0)
		return (err == nil || errors.Is(err, io.EOF)) && !allZero(scratch[:n])
	})
}

func allZero(b []byte) bool { return bytes.Count(b, []byte{0}) == len(b) }

func (f *guardedFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	return n, quotaAsFull(err)
}

// Overwriting returns a file whose writes also mend a bad block that they touch, at the cost
// of that block's other bytes. The kernel must read a block to change a part of it, and a
// disk replaces a bad sector only when all of it is written. Without this, such a write fails.
func Overwriting(f File) File {
	if guarded, ok := f.(*guardedFile); ok {
		return overwritingFile{guarded}
	}
	return f
}

type overwritingFile struct{ *guardedFile }

func (f overwritingFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	mended := false
	for _, edge := range []int64{offset, offset + int64(len(p))} {
		if edge%Align == 0 {
			continue
		}
		if _, known := f.bad.Load(blockOf(edge)); !known && !IsMediaError(err) {
			continue
		}
		blanked, blankErr := f.blankIfBad(blockOf(edge))
		if blankErr != nil {
			return 0, quotaAsFull(blankErr)
		}
		f.bad.Delete(blockOf(edge))
		mended = mended || blanked
	}
	if mended {
		n, err = f.File.WriteAt(p, offset)
	}
	return n, quotaAsFull(err)
}

// blankIfBad makes an unreadable block an ordinary damaged one, by writing all of it.
// It keeps the sectors that can still be read.
func (f *guardedFile) blankIfBad(at int64) (blanked bool, err error) {
	size, err := f.Size()
	if err != nil {
		return false, err
	}
	if bad, err := f.readBlock(AlignedBuffer(Align), at, size); err != nil || !bad {
		return false, err
	}
	var block []byte
	for sector := make([]byte, sectorSize); len(block) < Align; block = append(block, sector...) {
		if f.tryBlock(sector, at+int64(len(block))) != nil {
			sector = bytes.Repeat([]byte{0xff}, sectorSize)
		}
	}
	if _, err := f.File.WriteAt(block, at); err != nil {
		return false, err
	}
	if size < at+Align {
		err = f.File.Truncate(size)
	}
	return true, err
}
