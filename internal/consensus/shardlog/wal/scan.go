package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
)

// maxStored is the room that the longest record takes.
const maxStored = MaxEntry + disk.Align

// scanned is what a segment holds. Where a header is lost it has a headless record.
//
// A gap that reads without error may also be where the last batch was torn. It is damage only
// if a later batch follows, since none is written until the one before has been synced,
// or if the note of syncedFile covers it.
type scanned struct {
	sure     []*record
	doubtful []*record // from a gap on, in the segment's last batch
}

func (s *segment) scan() (scanned, error) {
	records, err := s.scanFrom(s.used)
	sure, used, highest := len(records), s.used, s.highest
	for err == nil {
		var next int64
		if next, err = s.nextHeader(); next == 0 {
			break
		}
		records = append(records, &record{headless: true, segment: s, offset: s.used})
		var later []*record
		later, err = s.scanFrom(next)
		records = append(records, later...)
		if s.used <= next {
			break
		}
		for _, r := range later {
			if r.opensBatch || s.synced(r) {
				sure, used, highest = len(records), s.used, s.highest
			}
		}
	}
	s.used, s.highest = used, highest
	return scanned{records[:sure], records[sure:]}, err
}

// trusted returns the records of each segment, without those that may be of a torn batch.
// After a tear the log goes on from the gap, in a new segment. One that starts beyond
// the gap shows that the batch was whole.
func trusted(scans []scanned) [][]*record {
	found := make([][]*record, len(scans))
	var next *record // the first in a later segment
	for i, scan := range slices.Backward(scans) {
		found[i] = scan.sure
		if afterGap := firstWithHeader(scan.doubtful); afterGap != nil && next != nil && next.Index >= afterGap.Index {
			found[i] = slices.Concat(scan.sure, scan.doubtful)
			for _, r := range scan.doubtful {
				if s := r.segment; !r.headless {
					s.used, s.highest = r.offset+r.stored(), max(s.highest, r.Index)
				}
			}
		}
		next = cmp.Or(firstWithHeader(found[i]), next)
	}
	return found
}

func firstWithHeader(records []*record) *record {
	if i := slices.IndexFunc(records, func(r *record) bool { return !r.headless }); i >= 0 {
		return records[i]
	}
	return nil
}

// scanFrom returns the records up to the first block that starts none. An unreadable
// block may have started one, so it gives a headless record and looks on.
func (s *segment) scanFrom(at int64) ([]*record, error) {
	var records []*record
	block := disk.AlignedBuffer(disk.Align)
	for lookUpTo := at; at < s.size && at <= lookUpTo; {
		read, err := s.read(block, at)
		if err != nil {
			return nil, err
		}
		if h, ok := s.headerAt(read, at); ok {
			records = append(records, &record{header: h, segment: s, offset: at})
			s.used, s.highest = at+h.stored(), max(s.highest, h.Index)
			at, lookUpTo = s.used, s.used
			continue
		}
		if disk.HasUnreadable(read) {
			records = append(records, &record{headless: true, unreadable: true, segment: s, offset: at})
			lookUpTo = at + maxStored
		}
		at += disk.Align
	}
	return records, nil
}

// nextHeader returns where a record starts, within one record's length after the used part, or 0 if none does.
func (s *segment) nextHeader() (int64, error) {
	start := s.used + disk.Align
	if start >= s.size {
		return 0, nil
	}
	read, err := s.read(disk.AlignedBuffer(int(min(maxStored, (s.size-start+disk.Align-1)/disk.Align*disk.Align))), start)
	for at := 0; at < len(read); at += disk.Align {
		if _, ok := s.headerAt(read[at:], start+int64(at)); ok {
			return start + int64(at), nil
		}
	}
	return 0, err
}

// read returns as much of buf as the file has.
func (s *segment) read(buf []byte, offset int64) ([]byte, error) {
	n, err := s.file.ReadAt(buf, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read %s: %w", s.name, err)
	}
	return buf[:n], nil
}
