package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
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
// less room than that is enlarged. If the newest value may be lost the error
// matches ErrCorrupt, and removing the file starts afresh.
func OpenCell(fs FS, name string, capacity int) (*Cell, []byte, error) {
	c, value, err := openCell(fs, name)
	switch {
	case err == nil && c.Capacity() >= capacity:
		return c, value, nil
	case err == nil:
		if err := c.Close(); err != nil {
			return nil, nil, err
		}
	case !errors.Is(err, iofs.ErrNotExist):
		return nil, nil, err
	}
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
// is lost it passes the error to lost, and starts afresh.
func OpenCellOrReset(fs FS, name string, capacity int, lost func(error)) (*Cell, []byte, error) {
	c, value, err := OpenCell(fs, name, capacity)
	if !errors.Is(err, ErrCorrupt) {
		return c, value, err
	}
	lost(err)
	if err := fs.Remove(name); err != nil {
		return nil, nil, err
	}
	return OpenCell(fs, name, capacity)
}

func openCell(fs FS, name string) (*Cell, []byte, error) {
	f, err := fs.Open(name)
	if err != nil {
		return nil, nil, err
	}
	c := &Cell{file: f}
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
	c.copySize = len(contents) / (cellSlots * CellCopies)
	found := false
	var legible [cellSlots]bool
	for i := range cellSlots * CellCopies {
		payload, intact, err := readCopy(contents[i*c.copySize:][:c.copySize])
		if err != nil {
			return nil, err
		}
		legible[i/CellCopies] = legible[i/CellCopies] || intact || payload != nil
		if len(payload) < cellPrefix {
			continue
		}
		if sequence := binary.BigEndian.Uint64(payload); !found || sequence > c.sequence {
			found, c.sequence, value = true, sequence, payload[cellPrefix:]
		}
	}
	if !found {
		return nil, ErrCorrupt
	}
	for slot, size := 0, CellCopies*c.copySize; slot < cellSlots; slot++ {
		if !legible[slot] && HasUnreadable(contents[slot*size:][:size]) {
			return nil, fmt.Errorf("what may be the newest value cannot be read: %w", ErrCorrupt)
		}
	}
	return bytes.Clone(value), nil
}

// readCopy returns a copy's sequence and value, or nil if it has none, and
// whether it is exactly as it was written.
func readCopy(buf []byte) (payload []byte, intact bool, err error) {
	if payload, ok := readProtected(buf, protectedVersion); ok {
		return payload, bytes.HasPrefix(buf, appendProtected(nil, protectedVersion, payload)), nil
	}
	payload, _, err = ReadRecord(buf)
	if len(payload) > 0 && payload[0] == plainVersion {
		return payload[1:], true, nil
	}
	return nil, errors.Is(err, io.EOF), checkVersion(buf, protectedVersion)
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
