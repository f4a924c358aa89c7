package wal

import (
	"errors"
	"fmt"
	"io"

	"keelstone.example/keelstone/internal/sys/disk"
)

// maxStored is the room that the longest record takes.
const maxStored = MaxEntry + disk.Align

// scan returns the segment's records. Where a header is lost it gives a headless one, and looks on.
//
// A gap that reads without error may also be where the last batch was torn. It is damage only
// if a later batch follows, since none is written until the one before has been synced.
func (s *segment) scan() ([]*record, error) {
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
			if r.opensBatch {
				sure, used, highest = len(records), s.used, s.highest
			}
		}
	}
	s.used, s.highest = used, highest
	return records[:sure], err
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
		if h, ok := parseHeader(read, s.salt); ok {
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
		if _, ok := parseHeader(read[at:], s.salt); ok {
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
