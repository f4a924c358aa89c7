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
	const unit = CellCopies * Align
	quarter := (len(contents) + unit - 1) / unit * Align
	for size := quarter; 0 < size && size < len(contents)+Align; size += Align {
		fits := true
		for at, sequence := range starts {
			fits = fits && at%size == 0 && uint64(at/size/slotCopies) == sequence%cellSlots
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
	if head := correct([blockSize]byte(buf)); bytes.HasPrefix(head, marker(stampedVersion)) || bytes.HasPrefix(head, marker(protectedVersion)) {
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
	for i := range CellCopies {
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
	if sequence&inBothSlots != 0 {
		return sequence, value, nil
	}
	slot := copyAt(contents, slotCopies*size, int((sequence+1)%cellSlots)) // where a later value would be
	if !found {
		slot = contents
	}
	older, torn := found && neverStored(contents, size, sequence), found && len(slot) == slotCopies*size
	for i := range slotCopies { // without stamps, two copies that were begun are all the sign of a tear that there is
		buf := copyAt(slot, size, i)
		_, begun := sequenceAt(buf)
		torn = torn && !isStamped(buf) && (begun || startsPlain(buf))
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
	for i := range slotCopies {
		buf := copyAt(contents, size, int((sequence+1)%cellSlots)*slotCopies+i)
		if stored, ok := sequenceAt(buf); ok && stored < sequence || showsTear(buf) {
			return true
		}
		payload, blank, _ := readCopy(buf)
		if payload != nil {
			return true
		}
		// An earlier release left a new cell's second slot blank. So is its second copy, if the file has lost three quarters.
		if sequence == 0 && blank && len(buf) > 0 && !allZero(copyAt(contents, size, 1)) && !isStamped(contents) && !isStamped(copyAt(contents, size, 1)) {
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
	if isStamped(buf) {
		payload, ok := readProtected(withoutStamps(buf), stampedVersion)
		if !ok || len(payload) < cellPrefix {
			return nil, false, nil
		}
		return payload, bytes.HasPrefix(buf, appendCellRecord(nil, binary.BigEndian.Uint64(payload), payload[cellPrefix:])), nil
	}
	if payload, ok := readProtected(buf, protectedVersion); ok {
		return payload, bytes.HasPrefix(buf, appendProtected(nil, protectedVersion, payload)), nil
	}
	payload, _, err = ReadRecord(buf)
	if len(payload) > 0 && payload[0] == plainVersion {
		return payload[1:], true, nil
	}
	if bytes.HasPrefix(buf, marker(stampedVersion)) { // and the rest of its first block is lost
		return nil, false, nil
	}
	return nil, errors.Is(err, io.EOF), checkVersion(buf, protectedVersion)
}
