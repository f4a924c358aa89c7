package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// copySizeOf returns the room of each copy in a cell's file. That is a quarter of the file
// unless it was cut short, so it is the least size that puts every copy's start in its own slot.
func copySizeOf(contents []byte) int {
	starts := map[int]uint64{}
	for at := 0; at < len(contents); at += Align {
		if sequence, ok := sequenceAt(contents[at:]); ok {
			starts[at] = sequence
		}
	}
	const unit = cellSlots * CellCopies * Align
	quarter := (len(contents) + unit - 1) / unit * Align
	for size := quarter; 0 < size && size < len(contents)+Align; size += Align {
		fits := true
		for at, sequence := range starts {
			fits = fits && at%size == 0 && uint64(at/size/CellCopies) == sequence%cellSlots
		}
		if fits {
			return size
		}
	}
	return quarter
}

// sequenceAt reads the sequence of the copy that buf starts with from its first sector, which a power loss cannot tear.
func sequenceAt(buf []byte) (sequence uint64, ok bool) {
	if len(buf) < blockSize {
		return 0, false
	}
	if head := correct([blockSize]byte(buf)); bytes.HasPrefix(head, marker(protectedVersion)) {
		return binary.BigEndian.Uint64(head[protectedOverhead:]), true
	}
	return 0, false
}

// copyAt returns as much of copy i as the file has.
func copyAt(contents []byte, size, i int) []byte {
	return contents[min(i*size, len(contents)):min((i+1)*size, len(contents))]
}

// doubtError says that one slot is damaged beyond telling whether it came before or after the other, which has value.
type doubtError struct{ value []byte }

func (*doubtError) Error() string {
	return "what may be its newest value is lost: " + ErrCorrupt.Error()
}
func (*doubtError) Unwrap() error { return ErrCorrupt }

// newestValue returns the newest value in a cell's file, unless a later one may have been stored.
func newestValue(contents []byte, size int) (sequence uint64, value []byte, err error) {
	found := false
	for i := range cellSlots * CellCopies {
		payload, _, err := readCopy(copyAt(contents, size, i))
		if err != nil {
			return 0, nil, err
		}
		if len(payload) < cellPrefix {
			continue
		}
		if stored := binary.BigEndian.Uint64(payload); !found || stored > sequence {
			found, sequence, value = true, stored, payload[cellPrefix:]
		}
	}
	slot := copyAt(contents, CellCopies*size, int((sequence+1)%cellSlots)) // where a later value would be
	if !found {
		slot = contents
	}
	older, torn := found && neverStored(contents, size, sequence), found && len(slot) == CellCopies*size
	for i := range CellCopies {
		_, begun := sequenceAt(copyAt(slot, size, i))
		torn = torn && (begun || startsPlain(copyAt(slot, size, i)))
	}
	switch {
	case older:
	case HasUnreadable(slot):
		return 0, nil, fmt.Errorf("what may be its newest value is out of reach: %w", ErrUnreadable)
	case !found:
		return 0, nil, ErrCorrupt
	case !torn:
		return 0, nil, &doubtError{value}
	}
	return sequence, value, nil
}

// neverStored reports whether a copy in the other slot still holds what came before this
// sequence. Store writes every copy, so it then cannot have finished with a later value.
func neverStored(contents []byte, size int, sequence uint64) bool {
	for i := range CellCopies {
		buf := copyAt(contents, size, int((sequence+1)%cellSlots)*CellCopies+i)
		if stored, ok := sequenceAt(buf); ok && stored < sequence {
			return true
		}
		payload, blank, _ := readCopy(buf)
		if payload != nil {
			return true
		}
		// A new cell's second slot is blank. So is its second copy, if the file has lost three quarters.
		if sequence == 0 && blank && len(buf) > 0 && !allZero(copyAt(contents, size, 1)) {
			return true
		}
	}
	return false
}

// startsPlain reports whether buf starts as a copy of version 1 does.
func startsPlain(buf []byte) bool {
	return len(buf) > RecordHeader && buf[RecordHeader] == plainVersion && int64(binary.BigEndian.Uint32(buf)) < int64(len(buf))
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
