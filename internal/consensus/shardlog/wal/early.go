package wal

import (
	"context"
	"path"
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/sys/disk"
)

// Early has the headers of a log's full segments, read while another process still writes that log. It only reads.
//
// Open takes one read for each entry, and a busy log keeps tens of thousands. Under one name a segment is
// only ever appended to, so Open can go on from these headers as if it had read them. It is like the writer's
// own memory: damage that comes in between is found when the entry is read.
type Early struct {
	segments sync.Map // the records of each, by name
}

// Follow reads the segments in dir that have been filled since its last call. What it cannot read, it leaves to Open.
func (e *Early) Follow(ctx context.Context, fs disk.FS, dir string) {
	const unfilled = 2 // the tail and the spare
	names, _ := fs.List(dir)
	var segments []*segment
	for _, name := range names {
		if _, salt, ok := parseSegmentName(name); ok {
			segments = append(segments, &segment{name: name, salt: salt})
		}
	}
	for _, s := range segments[:max(len(segments)-unfilled, 0)] {
		if _, known := e.segments.Load(s.name); !known && ctx.Err() == nil {
			e.segments.Store(s.name, s.soundRecords(fs, dir))
		}
	}
}

// soundRecords returns those before the segment's first gap.
func (s *segment) soundRecords(fs disk.FS, dir string) []*record {
	var err error
	if s.file, err = fs.OpenDirect(path.Join(dir, s.name)); err != nil {
		return nil
	}
	defer s.file.Close()
	s.size, _ = s.file.Size()
	records, _ := s.scanFrom(0)
	if gap := slices.IndexFunc(records, func(r *record) bool { return r.headless }); gap >= 0 {
		return records[:gap]
	}
	return records
}

// scan is s.scan, from where e has left off. e may be nil.
func (e *Early) scan(s *segment) (scanned, error) {
	var known []*record
	if e != nil {
		records, _ := e.segments.LoadAndDelete(s.name)
		known, _ = records.([]*record)
	}
	for _, r := range known {
		r.segment, s.used, s.highest = s, r.offset+r.stored(), max(s.highest, r.Index)
	}
	rest, err := s.scan()
	rest.sure = slices.Concat(known, rest.sure)
	return rest, err
}
