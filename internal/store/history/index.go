package history

import (
	"encoding/binary"

	"keelstone.example/keelstone/internal/sys/disk"
)

// Page p of the index is one record: p, and then the offsets of rounds
// p*pageRounds+1 to (p+1)*pageRounds, each in 8 bytes.
const (
	pageRounds  = 256
	pagePayload = 8 + 8*pageRounds
	pageSize    = disk.RecordHeader + pagePayload
)

// offset returns where a round from 1 to the latest starts. For the round
// after the latest, it returns the end.
func (s *Store) offset(v *view, round uint64) (int64, error) {
	slot := round - 1
	if slot >= v.pages*pageRounds {
		if i := slot - v.pages*pageRounds; i < uint64(len(v.tail)) {
			return v.tail[i], nil
		}
		return v.end, nil
	}
	page, err := s.readPage(slot / pageRounds)
	if err != nil {
		return 0, err
	}
	return int64(binary.BigEndian.Uint64(page[slot%pageRounds*8:])), nil
}

// readPage returns a page's offsets.
func (s *Store) readPage(p uint64) ([]byte, error) {
	page, err := disk.ReadRecordAt(s.index, int64(p)*pageSize, pagePayload)
	if err != nil {
		return nil, err
	}
	if len(page) != pagePayload || binary.BigEndian.Uint64(page) != p {
		return nil, errLayout
	}
	return page[8:], nil
}

// writePages moves whole pages of offsets from memory to the index. If it
// cannot, they stay in memory until the next call.
func (s *Store) writePages(v *view) {
	for len(v.tail) >= pageRounds {
		page := binary.BigEndian.AppendUint64(make([]byte, 0, pagePayload), v.pages)
		for _, offset := range v.tail[:pageRounds] {
			page = binary.BigEndian.AppendUint64(page, uint64(offset))
		}
		if _, err := s.index.WriteAt(disk.AppendRecord(nil, page), int64(v.pages)*pageSize); err != nil {
			return
		}
		v.pages, v.tail = v.pages+1, v.tail[pageRounds:]
		s.rounds.DropCache()
		s.roots.DropCache()
	}
}
