package history

import (
	"encoding/binary"
	"errors"
	"io"

	"keelstone.example/keelstone/internal/crypto/hashbatch"
	"keelstone.example/keelstone/proof"
)

// KeptRoots is how many sets of subtree roots are kept: a gigabyte, and a day and
// a half of busy one-second rounds. Tests make it small.
var KeptRoots uint64 = 1 << 17

// A slot is a number of changes (8 bytes), then the subtree roots after so many.
const slotSize = 8 + proof.Subtrees*proof.HashSize

// ring holds the subtree roots of the newest rounds that changed them, each set
// in the slot that its number of changes gives.
//
// It needs no checksum and no recovery, because a header says what its roots
// must hash to. A slot that was overwritten, never written, torn or damaged
// all come to the same thing: that round is thin.
type ring struct {
	file    io.ReaderAt // nil if there is none
	splits  io.ReaderAt // see SplitsFile; nil if there is none
	genesis *proof.Roots
}

func slotAt(changes uint64) int64 { return int64((changes-1)%KeptRoots) * slotSize }

// writeSlot stores a record's roots at an offset, without syncing.
func writeSlot(file io.WriterAt, at int64, rec record) error {
	slot := binary.BigEndian.AppendUint64(make([]byte, 0, slotSize), rec.changes)
	_, err := file.WriteAt(appendHashes(slot, rec.Roots[:]), at)
	return err
}

// read returns a record's roots, or nil if they are not kept.
func (r ring) read(rec record) (*proof.Roots, error) {
	if rec.changes == 0 {
		return r.genesis, nil
	}
	roots, err := readSlot(r.file, slotAt(rec.changes), rec)
	if roots != nil || err != nil {
		return roots, err
	}
	return readSlot(r.splits, splitSlotAt(rec.code.shards()), rec)
}

// readSlot returns the roots at an offset, or nil if they are not the record's.
func readSlot(file io.ReaderAt, at int64, rec record) (*proof.Roots, error) {
	if file == nil {
		return nil, nil
	}
	var number [8]byte
	_, err := file.ReadAt(number[:], at)
	if err != nil || binary.BigEndian.Uint64(number[:]) != rec.changes {
		return nil, unlessEOF(err)
	}
	data := make([]byte, slotSize-len(number))
	_, err = file.ReadAt(data, at+int64(len(number)))
	roots := new(proof.Roots)
	if err != nil || roots.UnmarshalBinary(data) != nil || hashbatch.Root(roots) != rec.Header.Root {
		return nil, unlessEOF(err)
	}
	return roots, nil
}

// damaged reports whether a record's slot is neither blank, nor another round's, nor right.
func (r ring) damaged(rec record) (bool, error) {
	if rec.changes == 0 {
		return false, nil
	}
	var number [8]byte
	if _, err := r.file.ReadAt(number[:], slotAt(rec.changes)); err != nil {
		return false, unlessEOF(err)
	}
	if changes := binary.BigEndian.Uint64(number[:]); changes != rec.changes {
		// No history is long enough for a higher number, which one flipped bit would often give.
		const longest = 1 << 40
		return changes != 0 && (changes > longest || slotAt(changes) != slotAt(rec.changes)), nil
	}
	roots, err := r.read(rec)
	return roots == nil && err == nil, err
}

func unlessEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
