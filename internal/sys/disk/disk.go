// Package disk is the one way that a node touches its files. It has two file
// systems, the real one ([OS]) and one in memory that can crash ([Mem]), and
// the three checksummed formats built on them: log records ([AppendRecord]),
// files replaced whole ([WriteFile]) and records replaced in place ([Cell]).
// The last two carry parity, which corrects any 16 wrong bytes in each 255, and
// are stored twice, against a bad sector. [Guard] says what each failure of a disk means.
//
// Callers may assume only this about a power loss:
//   - Bytes and sizes are durable once File.Sync returns nil. Until then each
//     512-byte sector that was written may hold its old or its new contents.
//   - Create, Rename and Remove are durable once SyncDir returns nil. Until
//     then each may or may not have happened. Rename is atomic.
//   - A failed Sync may have lost every write since the last good one, and a
//     later Sync does not bring them back.
//
// A process that was killed leaves writes that can be read but are not yet
// durable, so recovery code syncs what it finds before relying on it.
package disk

import (
	"errors"
	"io"
	"path"
	"syscall"
	"unsafe"
)

// ErrCorrupt marks stored bytes that are not what was written.
var ErrCorrupt = errors.New("stored data is damaged")

// ErrUnreadable marks bytes that the disk would not give. They may be sound, and the
// next read may get them, so it never matches ErrCorrupt and is no reason to delete anything.
var ErrUnreadable = errors.New("the disk cannot read it")

// ErrFull matches, under errors.Is, a failure for lack of space.
var ErrFull error = syscall.ENOSPC

// FS is a tree of files. Names are slash-separated and relative, and "." is
// the root. A missing name gives an error matching io/fs.ErrNotExist. All
// methods are safe for concurrent use.
type FS interface {
	// Create makes an empty file, replacing the contents of any that exists.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// CreateDirect and OpenDirect bypass the page cache. Offsets and lengths
	// must be multiples of Align, and buffers must come from AlignedBuffer.
	CreateDirect(name string) (File, error)
	OpenDirect(name string) (File, error)
	// Rename atomically replaces to. Both names must be in one directory.
	Rename(from, to string) error
	Remove(name string) error
	// List returns the sorted base names of a directory's entries.
	List(dir string) ([]string, error)
	// MkdirAll makes a directory and its parents, durably.
	MkdirAll(dir string) error
	SyncDir(dir string) error
	// Free returns the bytes that can still be written.
	Free() (int64, error)
}

// File is an open file. All methods are safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	// ReadAhead makes as many of the reads at once as it can, and marks those that it
	// made in full. It reports no failure: use ReadBatch, which makes the rest.
	ReadAhead(reads []Read)
	// Sync makes the contents and the size durable.
	Sync() error
	Truncate(size int64) error
	// Preallocate grows the file to at least size bytes, which read as zeros,
	// and reserves the space for them.
	Preallocate(size int64) error
	// Punch gives the space of a range back to the file system, if that can take it. The size stays,
	// and the range's contents may be lost.
	Punch(offset, length int64) error
	// Unpunch reserves space for whatever has been punched of a range, and changes no contents.
	Unpunch(offset, length int64) error
	// DropCache asks the kernel to forget the file's synced pages.
	DropCache()
	Size() (int64, error)
	Close() error
}

// Align is the unit of direct reads and writes.
const Align = 4096

// AlignedBuffer returns n zero bytes that a direct file accepts.
func AlignedBuffer(n int) []byte {
	if b := make([]byte, n); misalignment(b) == 0 {
		return b
	}
	b := make([]byte, n+Align)
	skip := (Align - misalignment(b)) % Align
	return b[skip : skip+n : skip+n]
}

// WholeBlocks pads b with zeros, so that a direct file accepts it. It does that in place if it can.
func WholeBlocks(b []byte) []byte {
	size := (len(b) + Align - 1) &^ (Align - 1)
	if misalignment(b) != 0 || cap(b) < size {
		b = append(AlignedBuffer(size)[:0], b...)
	}
	clear(b[len(b):size])
	return b[:size]
}

func misalignment(b []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(b))) % Align)
}

// Sub returns the part of fs under dir, which it makes if need be.
func Sub(fs FS, dir string) (FS, error) {
	if err := fs.MkdirAll(dir); err != nil {
		return nil, err
	}
	return Renamed(fs, func(name string) string { return path.Join(dir, name) }), nil
}

// Renamed returns a view of fs in which each name stands for the one that in gives.
func Renamed(fs FS, in func(name string) string) FS { return subFS{fs, in} }

type subFS struct {
	fs FS
	in func(name string) string
}

func (s subFS) Create(name string) (File, error)       { return s.fs.Create(s.in(name)) }
func (s subFS) Open(name string) (File, error)         { return s.fs.Open(s.in(name)) }
func (s subFS) CreateDirect(name string) (File, error) { return s.fs.CreateDirect(s.in(name)) }
func (s subFS) OpenDirect(name string) (File, error)   { return s.fs.OpenDirect(s.in(name)) }
func (s subFS) Rename(from, to string) error           { return s.fs.Rename(s.in(from), s.in(to)) }
func (s subFS) Remove(name string) error               { return s.fs.Remove(s.in(name)) }
func (s subFS) List(dir string) ([]string, error)      { return s.fs.List(s.in(dir)) }
func (s subFS) MkdirAll(dir string) error              { return s.fs.MkdirAll(s.in(dir)) }
func (s subFS) SyncDir(dir string) error               { return s.fs.SyncDir(s.in(dir)) }
func (s subFS) Free() (int64, error)                   { return s.fs.Free() }
