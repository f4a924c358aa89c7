package history

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/sys/disk"
)

// A write to a part of an unreadable block gives up the rest of it, which may be sound, and
// may be the only copy of its other rounds. So the copies of such a block's rounds wait in
// memory, where readers find them, until they cover it.

// waitingCopy is a framed record, and its place in the file.
type waitingCopy struct {
	offset int64
	data   []byte
}

// ReadAt reads by the file's offsets.
func (c waitingCopy) ReadAt(p []byte, offset int64) (int, error) {
	return copy(p, c.data[offset-c.offset:]), nil
}

type waitingCopies struct{ byRound sync.Map }

func (w *waitingCopies) get(round uint64) (waitingCopy, bool) {
	stored, _ := w.byRound.Load(round)
	c, ok := stored.(waitingCopy)
	return c, ok
}

// replace writes a round's copy and those that wait on either side of it, unless that would cost some other round.
func (s *Store) replace(round uint64, c waitingCopy) error {
	start, first, last := c.offset, round, round
	for before, ok := s.waiting.get(first - 1); ok; before, ok = s.waiting.get(first - 1) {
		first, start = first-1, before.offset
	}
	end := c.offset + int64(len(c.data))
	for after, ok := s.waiting.get(last + 1); ok; after, ok = s.waiting.get(last + 1) {
		last, end = last+1, end+int64(len(after.data))
	}
	costsEarlier, err := s.unreadable(start-start%disk.Align, start)
	costsLater, laterErr := s.unreadable(end, (end+disk.Align-1)/disk.Align*disk.Align)
	if err := errors.Join(err, laterErr); err != nil {
		return err
	}
	if costsEarlier || costsLater {
		s.waiting.byRound.Store(round, c)
		return nil
	}
	parts := make([][]byte, 0, last-first+1)
	for n := first; n <= last; n++ {
		part, ok := s.waiting.get(n)
		if !ok {
			part = c
		}
		parts = append(parts, part.data)
	}
	if err := s.write(slices.Concat(parts...), start); err != nil {
		return err
	}
	for n := first; n <= last; n++ {
		s.waiting.byRound.Delete(n)
	}
	return nil
}

// unreadable reports whether a part of one block has bytes that cannot be read.
func (s *Store) unreadable(from, to int64) (bool, error) {
	if from == to {
		return false, nil
	}
	block, part := make([]byte, disk.Align), make([]byte, to-from)
	n, err := s.rounds.ReadAt(block, from-from%disk.Align)
	if unlessEOF(err) != nil || !disk.HasUnreadable(block[:n]) {
		return false, unlessEOF(err)
	}
	n, err = s.rounds.ReadAt(part, from) // some disks give the block's other sectors
	return n > 0 && bytes.HasPrefix(block[from%disk.Align:], part[:n]), unlessEOF(err)
}
