package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	iofs "io/fs"
	"path"
)

// Cell is one small value that is replaced in place with no change to
// file-system metadata, so it still works on a full disk.
//
// The file has two slots, written in turn, so a torn write leaves the previous
// value. Damage must not be taken for a torn write, which would silently bring
// back the previous value. So each slot has two copies of its record, against
// a bad sector; each copy is protected, against flipped bits in both; and each
// sector is stamped, so that a tear can be told from what damage remains.
//
// Unless OpenCellOrReset made the cell, Store goes on to write the other slot too. That
// may take a second sync, and means that any one sound copy has the last value.
//
// A Cell is not safe for concurrent use.
type Cell struct {
	file     File
	copySize int    // bytes of the file for each copy
	sequence uint64 // of the stored value; its parity picks the slot
	kind     uint64 // inBothSlots, or zero
	stamped  bool   // or else an earlier release wrote it
	cutShort bool   // the file lacks its end
	uneven   bool   // some copy is damaged, cannot be read, or lacks the value that it should have
	record   []byte
	failed   error
}

// CellCopies is how many copies a cell has.
const CellCopies = cellSlots * slotCopies

const (
	cellPrefix = 8 // the sequence
	cellSlots  = 2
	slotCopies = 2

	// inBothSlots is set in the sequence of a value that is written to both slots.
	inBothSlots = 1 << 62
)

// OpenCell opens the named cell and returns its value, which is empty at first.
// A cell that does not exist is made with room for capacity bytes; one with
// less room, without four sound copies, or of an earlier release is written again. If the newest value
// may be lost the error matches ErrCorrupt, and SetAside starts afresh. If it
// may only be out of reach, the error matches ErrUnreadable.
func OpenCell(fs FS, name string, capacity int) (*Cell, []byte, error) {
	return openOrMake(fs, name, capacity, inBothSlots)
}

// openOrMake's kind is inBothSlots, or zero to leave the cell's as it is.
func openOrMake(fs FS, name string, capacity int, kind uint64) (*Cell, []byte, error) {
	c, value, err := openCell(fs, name)
	switch {
	case errors.Is(err, iofs.ErrNotExist):
		return makeCell(fs, name, capacity, kind, nil)
	case err != nil:
		return nil, nil, err
	}
	usable := c.Capacity() >= len(value) && !c.cutShort
	kind |= c.kind
	if usable && c.Capacity() >= capacity && !c.uneven && c.kind == kind {
		return c, value, nil
	}
	// The caller may act on the value, so no older one may be left to come back.
	if err := c.Close(); err != nil {
		return nil, nil, err
	}
	c, value, err = makeCell(fs, name, max(capacity, c.Capacity()), kind, value)
	if usable && errors.Is(err, ErrFull) {
		return mendInPlace(fs, name, kind)
	}
	return c, value, err
}

func mendInPlace(fs FS, name string, kind uint64) (*Cell, []byte, error) {
	c, value, err := openCell(fs, name)
	if err != nil {
		return nil, nil, err
	}
	c.kind = kind
	if err := c.Store(value); err != nil {
		return nil, nil, errors.Join(err, c.Close())
	}
	return c, value, nil
}

func makeCell(fs FS, name string, capacity int, kind uint64, value []byte) (*Cell, []byte, error) {
	size := (stampedSize(protectedSize(cellPrefix+max(capacity, len(value)))) + Align - 1) / Align * Align
	contents := appendStamped(nil, make([]byte, CellCopies*size/sectorSize*sectorData), 0)
	for i := range CellCopies {
		copy(contents[i*size:], appendCellRecord(nil, kind+uint64(i/slotCopies), value))
	}
	if err := replace(fs, name, contents); err != nil {
		return nil, nil, err
	}
	return openCell(fs, name)
}

// OpenCellOrReset is OpenCell for a value that peers can supply again. If that
// is lost it passes the error to lost, sets the file aside, and starts afresh.
// So one slot is enough for each value, and Store syncs once.
func OpenCellOrReset(fs FS, name string, capacity int, lost func(error)) (*Cell, []byte, error) {
	c, value, err := openOrMake(fs, name, capacity, 0)
	if !errors.Is(err, ErrCorrupt) {
		return c, value, err
	}
	lost(err)
	if err := SetAside(fs, name); err != nil {
		return nil, nil, err
	}
	return openOrMake(fs, name, capacity, 0)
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
	return makeCell(fs, name, capacity, inBothSlots, left.value)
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
	c.cutShort = len(contents) < CellCopies*c.copySize
	c.sequence, value, err = newestValue(contents, c.copySize)
	c.kind, c.uneven = c.sequence&inBothSlots, HasUnreadable(contents)
	for i := range CellCopies {
		buf := copyAt(contents, c.copySize, i)
		payload, intact, _ := readCopy(buf)
		mayBeOlder := c.kind == 0 && uint64(i/slotCopies) != c.sequence%cellSlots
		sound := intact && isStamped(buf) && len(payload) >= cellPrefix && (mayBeOlder || bytes.Equal(payload[cellPrefix:], value))
		c.stamped, c.uneven = c.stamped || isStamped(buf), c.uneven || !sound
	}
	return bytes.Clone(value), err
}

func appendCellRecord(dst []byte, sequence uint64, value []byte) []byte {
	return appendStamped(dst, appendProtected(nil, stampedVersion, binary.BigEndian.AppendUint64(nil, sequence), value), sequence)
}

// Capacity returns the size of the largest value that the cell can store.
func (c *Cell) Capacity() int {
	return protectedCapacity(c.copySize/sectorSize*sectorData) - cellPrefix
}

// Store durably replaces the value. After a failed write or sync the cell holds
// the old value or the new, and refuses to store more until it is reopened.
func (c *Cell) Store(value []byte) error {
	if c.failed != nil {
		return c.failed
	}
	if len(value) > c.Capacity() {
		return fmt.Errorf("a value of %d bytes does not fit a cell of %d", len(value), c.Capacity())
	}
	c.failed = c.writeSlots(value)
	if c.failed != nil {
		return c.failed
	}
	c.failed = c.file.Sync()
	return c.failed
}

func (c *Cell) writeSlots(value []byte) error {
	if err := c.writeNextSlot(value); err != nil || c.kind != inBothSlots {
		return err
	}
	if len(c.record) > sectorSize { // or else a power loss cannot tear both slots
		if err := c.file.Sync(); err != nil {
			return err
		}
	}
	return c.writeNextSlot(value)
}

func (c *Cell) writeNextSlot(value []byte) error {
	c.sequence = (c.sequence + 1) | c.kind
	c.record = appendCellRecord(c.record[:0], c.sequence, value)
	first := int(c.sequence%cellSlots) * slotCopies
	for i := first; i < first+slotCopies; i++ {
		if _, err := c.file.WriteAt(c.record, int64(i*c.copySize)); err != nil {
			return err
		}
	}
	return nil
}

// Close releases the file.
func (c *Cell) Close() error { return c.file.Close() }
