package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	iofs "io/fs"
	"path"
)

// Cell is one small value that is replaced in place with a single sync and no
// change to file-system metadata, so it still works on a full disk.
//
// The file has two slots, written in turn, so a torn write leaves the previous
// value. Damage must not be taken for a torn write, which would silently bring
// back the previous value. So each slot has two copies of its record, against
// a bad sector, and each copy is protected, against flipped bits in both.
//
// A Cell is not safe for concurrent use.
type Cell struct {
	file     File
	copySize int    // bytes of the file for each copy
	sequence uint64 // of the stored value; its parity picks the slot
	cutShort bool   // the file lacks its end
	badBlock bool   // some of the file could not be read
	record   []byte
	failed   error
}

// CellCopies is how many times Store writes a value.
const CellCopies = 2

const (
	cellPrefix = 8 // the sequence
	cellSlots  = 2
)

// OpenCell opens the named cell and returns its value, which is empty at first.
// A cell that does not exist is made with room for capacity bytes; one with
// less room, a bad block or no end is written again. If the newest value
// may be lost the error matches ErrCorrupt, and SetAside starts afresh. If it
// may only be out of reach, the error matches ErrUnreadable.
func OpenCell(fs FS, name string, capacity int) (*Cell, []byte, error) {
	c, value, err := openCell(fs, name)
	switch {
	case errors.Is(err, iofs.ErrNotExist):
		return makeCell(fs, name, capacity, nil)
	case err != nil:
		return nil, nil, err
	}
	usable := c.Capacity() >= capacity && !c.cutShort
	if usable && !c.badBlock {
		return c, value, nil
	}
	if err := c.Close(); err != nil {
		return nil, nil, err
	}
	c, value, err = makeCell(fs, name, max(capacity, c.Capacity()), value)
	if usable && errors.Is(err, ErrFull) { // the next Store will have to mend it
		return openCell(fs, name)
	}
	return c, value, err
}

func makeCell(fs FS, name string, capacity int, value []byte) (*Cell, []byte, error) {
	size := (protectedSize(cellPrefix+max(capacity, len(value))) + Align - 1) / Align * Align
	contents := make([]byte, cellSlots*CellCopies*size)
	for i := range CellCopies {
		copy(contents[i*size:], appendCellRecord(nil, 0, value))
	}
	if err := replace(fs, name, contents); err != nil {
		return nil, nil, err
	}
	return openCell(fs, name)
}

// OpenCellOrReset is OpenCell for a value that peers can supply again. If that
// is lost it passes the error to lost, sets the file aside, and starts afresh.
func OpenCellOrReset(fs FS, name string, capacity int, lost func(error)) (*Cell, []byte, error) {
	c, value, err := OpenCell(fs, name, capacity)
	if !errors.Is(err, ErrCorrupt) {
		return c, value, err
	}
	lost(err)
	if err := SetAside(fs, name); err != nil {
		return nil, nil, err
	}
	return OpenCell(fs, name, capacity)
}

// OpenCellOrSalvage is OpenCell for a value that does no harm when it is old. If damage may
// have cost the newest, it passes the error to lost, and goes on with the newest that is left.
// It fails as OpenCell does if none is.
func OpenCellOrSalvage(fs FS, name string, capacity int, lost func(error)) (*Cell, []byte, error) {
	c, value, err := OpenCell(fs, name, capacity)
	left, ok := errors.AsType[*doubtError](err)
	if !ok {
		return c, value, err
	}
	lost(err)
	return makeCell(fs, name, capacity, left.value)
}

// SetAside frees the name of a damaged file, and keeps its bytes under another.
func SetAside(fs FS, name string) error { return fs.Rename(name, name+".damaged") }

func openCell(fs FS, name string) (*Cell, []byte, error) {
	f, err := fs.Open(name)
	if err != nil {
		return nil, nil, err
	}
	c := &Cell{file: Overwriting(f)} // each copy has blocks of its own
	value, err := c.load()
	if err == nil {
		err = fs.SyncDir(path.Dir(name))
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("%s: %w", name, err), f.Close())
	}
	return c, value, nil
}

func (c *Cell) load() (value []byte, err error) {
	if err := c.file.Sync(); err != nil {
		return nil, err
	}
	contents, err := ReadAll(c.file)
	if err != nil {
		return nil, err
	}
	c.copySize = copySizeOf(contents)
	c.cutShort = len(contents) < cellSlots*CellCopies*c.copySize
	c.badBlock = HasUnreadable(contents)
	c.sequence, value, err = newestValue(contents, c.copySize)
	return bytes.Clone(value), err
}

func appendCellRecord(dst []byte, sequence uint64, value []byte) []byte {
	return appendProtected(dst, protectedVersion, binary.BigEndian.AppendUint64(nil, sequence), value)
}

// Capacity returns the size of the largest value that the cell can store.
func (c *Cell) Capacity() int { return protectedCapacity(c.copySize) - cellPrefix }

// Store durably replaces the value. After a failed write or sync the cell holds
// the old value or the new, and refuses to store more until it is reopened.
func (c *Cell) Store(value []byte) error {
	if c.failed != nil {
		return c.failed
	}
	if len(value) > c.Capacity() {
		return fmt.Errorf("a value of %d bytes does not fit a cell of %d", len(value), c.Capacity())
	}
	c.sequence++
	c.record = appendCellRecord(c.record[:0], c.sequence, value)
	first := int(c.sequence%cellSlots) * CellCopies
	for i := first; i < first+CellCopies; i++ {
		_, c.failed = c.file.WriteAt(c.record, int64(i*c.copySize))
		if c.failed != nil {
			return c.failed
		}
	}
	c.failed = c.file.Sync()
	return c.failed
}

// Close releases the file.
func (c *Cell) Close() error { return c.file.Close() }
