package history

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
)

// waitingFile holds the newest rounds while they are waiting copies, since an append must be on
// disk before it counts. It has the first one's number and offset, and then their records.
const waitingFile = "rounds.waiting"

// appendOverUnread adds the rounds from first on where the file may have later ones that cannot be read.
func (s *Store) appendOverUnread(first uint64, copies []waitingCopy) error {
	last := first + uint64(len(copies)) - 1
	for i, c := range copies {
		if err := s.replace(first+uint64(i), c); err != nil {
			s.forgetWaiting(first, last)
			return err
		}
	}
	var records []byte
	round, offset := last+1, int64(0)
	for c, ok := s.waiting.get(round - 1); ok; c, ok = s.waiting.get(round - 1) {
		round, offset, records = round-1, c.offset, slices.Concat(c.data, records)
	}
	if len(records) == 0 {
		_ = s.files.Remove(waitingFile) // one that stays only repeats what the file has
		return nil
	}
	head := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, round), uint64(offset))
	err := disk.WriteFile(s.files, waitingFile, append(head, records...))
	if err != nil {
		s.forgetWaiting(first, last)
	}
	return err
}

// forgetWaiting takes back an append that failed.
func (s *Store) forgetWaiting(first, last uint64) {
	for round := first; round <= last; round++ {
		s.waiting.byRound.Delete(round)
	}
}

// loadWaiting takes damage to the file as it does damage to the last rounds of any history: see Unsure.
func (s *Store) loadWaiting() error {
	b, err := disk.ReadFile(s.files, waitingFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, disk.ErrUnreadable) && !isDamage(err) {
		return err
	}
	if len(b) < 16 {
		return nil
	}
	round, offset := binary.BigEndian.Uint64(b), int64(binary.BigEndian.Uint64(b[8:]))
	for b = b[16:]; len(b) > 0; round++ {
		_, rest, err := disk.ReadRecord(b)
		if err != nil {
			return err
		}
		size := len(b) - len(rest)
		s.waiting.byRound.Store(round, waitingCopy{offset, b[:size]})
		b, offset = rest, offset+int64(size)
	}
	return nil
}
