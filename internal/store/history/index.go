package history

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
)

// Page p of the index is one record: p, and then the offsets of rounds
// p*pageRounds+1 to (p+1)*pageRounds, each in 8 bytes. For a round that was
// already damaged when it was indexed, it has some offset that is no later.
const (
	pageRounds  = 256
	pagePayload = 8 + 8*pageRounds
	pageSize    = disk.RecordHeader + pagePayload
)

// count is how many rounds the view has offsets for.
func (v *view) count() uint64 { return v.pages*pageRounds + uint64(len(v.tail)) }

// offset returns where a round from 1 to the latest starts.
func (s *Store) offset(v *view, round uint64) (int64, error) {
	slot := round - 1
	if slot >= v.pages*pageRounds {
		return v.tail[slot-v.pages*pageRounds], nil
	}
	page, _, err := s.page(slot / pageRounds)
	if err != nil {
		return 0, err
	}
	return page[slot%pageRounds], nil
}

// setOffset corrects where a round starts, durably.
func (s *Store) setOffset(v *view, round uint64, offset int64) error {
	slot := round - 1
	if slot >= v.pages*pageRounds {
		v.tail = slices.Clone(v.tail)
		v.tail[slot-v.pages*pageRounds] = offset
		return nil
	}
	page, _, err := s.page(slot / pageRounds)
	if err != nil || page[slot%pageRounds] == offset {
		return err
	}
	page[slot%pageRounds] = offset
	if err := s.writePage(slot/pageRounds, page); err != nil {
		return err
	}
	return s.sync(s.index)
}

// page returns a page's offsets. It makes a damaged page again from the rounds,
// and reports false if those end before the page does.
func (s *Store) page(p uint64) (offsets []int64, whole bool, err error) {
	offsets, err = s.readPage(p)
	if !isDamage(err) {
		return offsets, true, err
	}
	var at int64
	if p > 0 {
		before, _, err := s.page(p - 1)
		if err != nil {
			return nil, false, err
		}
		at = before[pageRounds-1]
	}
	for len(offsets) < pageRounds {
		after := p*pageRounds + uint64(len(offsets))
		rec, start, err := nextRecord(s.rounds, at, after)
		if errors.Is(err, io.EOF) {
			return append(offsets, slices.Repeat([]int64{at}, pageRounds-len(offsets))...), false, nil
		} else if err != nil {
			return nil, false, err
		}
		offsets, at = appendOffsets(offsets, at, rec.Header.Round-after-1, start), rec.end
	}
	_ = s.writePage(p, offsets[:pageRounds]) // or else the next reader makes it again
	return offsets[:pageRounds], true, nil
}

// wholePages returns how many of the index's pages have all their rounds. It reads only
// from the last sound one on. An earlier one that is damaged is made again by its first reader.
func (s *Store) wholePages(stored uint64) (uint64, error) {
	pages := stored
	for ; pages > 0; pages-- {
		if _, err := s.readPage(pages - 1); err == nil {
			break
		} else if !isDamage(err) {
			return 0, err
		}
	}
	for ; pages < stored; pages++ {
		if _, whole, err := s.page(pages); err != nil || !whole {
			return pages, err
		}
	}
	return pages, nil
}

// appendOffsets adds so many lost rounds, which lie in a gap, and then one sound round.
func appendOffsets(offsets []int64, gap int64, lost uint64, start int64) []int64 {
	return append(append(offsets, slices.Repeat([]int64{gap}, int(lost))...), start)
}

func (s *Store) readPage(p uint64) ([]int64, error) {
	page, err := disk.ReadRecordAt(s.index, int64(p)*pageSize, pagePayload)
	if err != nil {
		return nil, err
	}
	if len(page) != pagePayload || binary.BigEndian.Uint64(page) != p {
		return nil, errLayout
	}
	offsets := make([]int64, pageRounds)
	for i := range offsets {
		offsets[i] = int64(binary.BigEndian.Uint64(page[8+8*i:]))
	}
	return offsets, nil
}

func (s *Store) writePage(p uint64, offsets []int64) error {
	page := binary.BigEndian.AppendUint64(make([]byte, 0, pagePayload), p)
	for _, offset := range offsets {
		page = binary.BigEndian.AppendUint64(page, uint64(offset))
	}
	_, err := s.index.WriteAt(disk.AppendRecord(nil, page), int64(p)*pageSize)
	return err
}

// writePages moves whole pages of offsets from memory to the index. If it
// cannot, they stay in memory until the next call.
func (s *Store) writePages(v *view) {
	for len(v.tail) >= pageRounds && s.writePage(v.pages, v.tail[:pageRounds]) == nil {
		v.pages, v.tail = v.pages+1, v.tail[pageRounds:]
		s.rounds.DropCache()
		s.roots.DropCache()
	}
}
