package history

import (
	"encoding/binary"

	"keelstone.example/keelstone/internal/sys/disk"
)

// A round is also thin if it came without roots, so a blank slot alone shows no damage. The
// second record of syncedFile names the newest unbroken stretch of slots that were stored.
// Like the first it may be behind or missing, but never ahead.
const storedSlotsAt = 512

// storedSlots runs from one number of changes to another, inclusive.
type storedSlots struct{ first, last uint64 }

func (k storedSlots) has(changes uint64) bool { return k.first <= changes && changes <= k.last }

func readStoredSlots(file disk.File) (storedSlots, error) {
	payload, err := disk.ReadRecordAt(file, storedSlotsAt, 16)
	if isDamage(err) || err == nil && len(payload) != 16 {
		return storedSlots{}, nil
	} else if err != nil {
		return storedSlots{}, err
	}
	return storedSlots{binary.BigEndian.Uint64(payload), binary.BigEndian.Uint64(payload[8:])}, nil
}

// noteSlots takes note of records whose roots have been synced.
func (s *Store) noteSlots(records []record) {
	for _, rec := range records {
		if s.slots.has(rec.changes) {
			continue
		}
		if rec.changes != s.slots.last+1 {
			s.slots.first = rec.changes
		}
		s.slots.last = rec.changes
	}
	payload := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.slots.first), s.slots.last)
	_, _ = s.synced.WriteAt(disk.AppendRecord(nil, payload), storedSlotsAt) // or else it stays behind
}
