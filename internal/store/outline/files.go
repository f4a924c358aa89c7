package outline

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// The files are numbered in hex, and hold batches in the order of their rounds.
// A batch is one of package disk's records, big-endian:
//
//	version(1) round(8) lap(8) next ID(32) patches
const (
	version     = 1
	batchHeader = 1 + 8 + 8 + proof.HashSize

	// A file ends once it has this share of the tree's size, or this many bytes.
	filesInATree = 16
	maxFileBytes = 32 << 20
)

// place is how far the sweep has come.
type place struct {
	lap  uint64
	next proof.Hash
}

// laps reports whether the sweep passed every bucket between earlier and p.
func (p place) laps(earlier place) bool {
	return cmp.Or(cmp.Compare(p.lap, earlier.lap+1), p.next.Compare(earlier.next)) >= 0
}

// batch is patches that bring the tree to a round, or show it at that round.
type batch struct {
	round   uint64
	swept   place // after it
	patches []byte
}

func (b batch) appendTo(dst []byte) []byte {
	header := binary.BigEndian.AppendUint64([]byte{version}, b.round)
	header = binary.BigEndian.AppendUint64(header, b.swept.lap)
	return disk.AppendRecord(dst, header, b.swept.next[:], b.patches)
}

// readBatch splits the first batch off a file's bytes, if there is a sound one.
func readBatch(stored []byte) (b batch, rest []byte, ok bool) {
	record, rest, err := disk.ReadRecord(stored)
	if err != nil || len(record) < batchHeader || record[0] != version {
		return batch{}, stored, false
	}
	b.round, b.swept.lap = binary.BigEndian.Uint64(record[1:]), binary.BigEndian.Uint64(record[9:])
	b.swept.next, b.patches = proof.Hash(record[17:]), record[batchHeader:]
	return b, rest, true
}

// file is what is remembered of one. Its round and place are its last batch's.
type file struct {
	number uint64
	size   int64
	round  uint64
	swept  place
}

func nameOf(number uint64) string { return path.Join(Dir, fmt.Sprintf("%016x", number)) }

// files is the outline's folder.
type files struct {
	// shared says that a running replica needs the disk. Its syncs would wait behind a queue of reads.
	shared bool

	fs       disk.FS
	known    []file    // oldest first
	open     disk.File // the last of them, or nil if the next batch begins another
	unsynced bool
	record   []byte // reused for each batch
}

func (f *files) empty() bool { return len(f.known) == 0 }

// list returns the numbers of the files on disk, in order.
func (f *files) list() (numbers []uint64, err error) {
	names, err := f.fs.List(Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		number, err := strconv.ParseUint(name, 16, 64)
		if err == nil && nameOf(number) == path.Join(Dir, name) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// add appends a batch, to a new file if the last has reached fileBytes.
func (f *files) add(b batch, fileBytes int64) error {
	if f.open == nil || f.known[len(f.known)-1].size >= fileBytes {
		if err := f.beginFile(); err != nil {
			return err
		}
	}
	last := &f.known[len(f.known)-1]
	f.record, f.unsynced = b.appendTo(f.record[:0]), true
	if _, err := disk.Overwriting(f.open).WriteAt(f.record, last.size); err != nil { // the leaves can stand in for any of it
		return err
	}
	last.size += int64(len(f.record))
	last.round, last.swept = b.round, b.swept
	return nil
}

func (f *files) beginFile() error {
	if err := errors.Join(f.sync(), f.close()); err != nil {
		return err
	}
	var next file
	if !f.empty() {
		next.number = f.known[len(f.known)-1].number + 1
	} else if err := f.fs.MkdirAll(Dir); err != nil {
		return err
	}
	created, err := f.fs.Create(nameOf(next.number))
	if err != nil {
		return err
	}
	f.known, f.open = append(f.known, next), created
	return f.fs.SyncDir(Dir)
}

func (f *files) sync() error {
	if !f.unsynced {
		return nil
	}
	f.unsynced = false
	err := f.open.Sync()
	f.open.DropCache() // it would count against the memory cap
	return err
}

func (f *files) close() error {
	open := f.open
	f.open, f.unsynced = nil, false
	if open == nil {
		return nil
	}
	return open.Close()
}

// trim deletes the files that no start at durable, or at a later round, can need:
// those after which the sweep made a whole lap by that round.
func (f *files) trim(durable uint64) error {
	var reached place
	for _, known := range f.known {
		if known.round <= durable {
			reached = known.swept
		}
	}
	for !f.empty() && reached.laps(f.known[0].swept) {
		if err := f.remove(f.known[0].number); err != nil {
			return err
		}
		f.known = f.known[1:]
	}
	return nil
}

// remove is durable at once, so that a crash leaves no gap among the files.
func (f *files) remove(number uint64) error {
	if err := f.fs.Remove(nameOf(number)); err != nil {
		return err
	}
	return f.fs.SyncDir(Dir)
}

// removeUnknown deletes the files on disk that are not in the outline, newest first.
func (f *files) removeUnknown() error {
	numbers, err := f.list()
	for _, number := range slices.Backward(numbers) {
		known := slices.ContainsFunc(f.known, func(k file) bool { return k.number == number })
		if err == nil && !known {
			err = f.remove(number)
		}
	}
	return err
}

func (f *files) clear() error {
	f.known = nil
	return errors.Join(f.close(), f.removeUnknown())
}

// cutOff makes the known files all that there is, durably. A killed process
// may have left the last one unsynced, or with later rounds.
func (f *files) cutOff() error {
	if err := f.removeUnknown(); err != nil || f.empty() {
		return err
	}
	last := f.known[len(f.known)-1]
	stored, err := f.fs.Open(nameOf(last.number))
	if err != nil {
		return err
	}
	return errors.Join(stored.Truncate(last.size), stored.Sync(), stored.Close(), f.fs.SyncDir(Dir))
}
