package wal

import (
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
)

// Segments start small and double, so that a quiet log takes little room.
const firstSegment = 1 << 20

// maxRetired is how many dead segments are kept for reuse.
const maxRetired = 3

// segment is one use of one file. Its name, salt and file never change.
type segment struct {
	name    string
	salt    uint64
	file    disk.File
	size    int64  // bytes that the file system has set aside
	used    int64  // bytes of records
	highest uint64 // the highest index of any record in it, replaced ones included
	note    *note  // that Open found, if it is of this segment
}

// shelf is the log's files.
type shelf struct {
	segments []*segment // oldest first
	tail     *segment   // the last of them, once one has been started since Open
	spare    *segment   // the next tail
	retired  []*segment // holding nothing of use
	sequence uint64     // the highest in any name
	outgrown bool       // a tail has been filled since Open
	tidying  bool
}

func (s *shelf) files() []*segment {
	all := slices.Concat(s.segments, s.retired)
	if s.spare != nil {
		all = append(all, s.spare)
	}
	return all
}

// makeRoom moves on to the spare if n bytes do not fit the tail, and reports
// whether there is a tail. With no spare the tail just grows, which is slower.
func (s *shelf) makeRoom(n int64) bool {
	overflows := s.tail != nil && s.tail.used > 0 && s.tail.used+n > s.tail.size
	if s.spare != nil && (s.tail == nil || overflows) {
		s.tail, s.spare, s.outgrown = s.spare, nil, overflows
		s.segments = append(s.segments, s.tail)
	}
	return s.tail != nil
}

// Trim drops whole segments of entries up to a marked index, as long as more
// than keepBytes or keepEntries would remain.
func (l *Log) Trim(upTo uint64, keepBytes int64, keepEntries uint64) {
	upTo = min(upTo, l.Marked().Index)
	var index uint64
	for _, s := range l.segments {
		next := max(index, s.highest)
		if s == l.tail || next > upTo {
			break
		}
		if l.BytesAfter(next) < keepBytes && l.Last().Index-next < keepEntries { // too little would remain
			break
		}
		index = next
	}
	if base, ok := l.At(index); ok {
		l.Rebase(base)
	}
}

// Tidy returns the job that removes dead segments and prepares the next one,
// or nil if there is none to do or one is running. It may run beside a Flush.
func (l *Log) Tidy() *Job {
	if l.tidying {
		return nil
	}
	for len(l.segments) > 0 && l.segments[0] != l.tail && l.segments[0].highest <= l.savedBase {
		l.retired, l.segments = append(l.retired, l.segments[0]), l.segments[1:]
	}
	var next *segment
	keep := maxRetired
	if l.spare == nil {
		next, keep = l.nameSpare(), min(keep, len(l.retired)-1)
	} else if len(l.retired) <= keep {
		return nil
	}
	taken := len(l.retired) - max(keep, 0)
	dead := l.retired[:taken:taken]
	l.retired, l.tidying = l.retired[taken:], true
	var err error
	copies := l.copies
	return &Job{
		Run: func() { copies, err = l.tidy(dead, next, copies) },
		Done: func() error {
			l.tidying, l.copies = false, copies
			if err == nil && next != nil {
				l.spare = next
			}
			return err
		},
	}
}

func (l *Log) nameSpare() *segment {
	l.sequence++
	s := &segment{salt: l.rand.Uint64(), size: firstSegment}
	s.name = fmt.Sprintf(segmentName, l.sequence, s.salt)
	switch {
	case l.outgrown:
		s.size = max(s.size, 2*l.tail.size)
	case l.tail != nil: // which may be the last run's spare, so to double that would double at each start
		s.size *= 2
	}
	s.size = min(s.size, l.options.SegmentBytes) / disk.Align * disk.Align
	return s
}

// tidy returns the file of copies, which is there before any segment is.
func (l *Log) tidy(dead []*segment, next *segment, copies disk.File) (_ disk.File, err error) {
	var reused *segment
	if next != nil {
		copies, err = l.prepareCopies(copies)
		if err == nil && len(dead) > 0 {
			reused, dead = dead[len(dead)-1], dead[:len(dead)-1]
		}
	}
	for _, s := range dead {
		if err := errors.Join(s.file.Close(), l.fs.Remove(s.name)); err != nil {
			return copies, fatal("remove a log segment", err)
		}
	}
	if next == nil || err != nil {
		return copies, err
	}
	return copies, l.prepare(next, reused)
}

// prepare makes the file of s, out of an old one if it can.
func (l *Log) prepare(s, old *segment) (err error) {
	var reserved int64
	if old != nil {
		s.file, reserved = old.file, old.size/disk.Align*disk.Align
		err = l.fs.Rename(old.name, s.name)
		if err != nil {
			err = errors.Join(err, old.file.Close(), l.fs.Remove(old.name))
		}
	} else {
		s.file, err = l.fs.CreateDirect(s.name)
	}
	if err != nil {
		return fmt.Errorf("make a log segment: %w", err)
	}
	s.size, err = l.reserve(s.file, reserved, s.size)
	if err == nil {
		err = l.fs.SyncDir(".")
	}
	if err != nil {
		return fmt.Errorf("prepare a log segment: %w", errors.Join(err, s.file.Close()))
	}
	return nil
}

// reserve grows a file from one size to another, if the disk has room, and returns
// its size. Filling it with zeros would spare each first sync some metadata, but
// would double what a young log writes.
func (l *Log) reserve(f disk.File, from, to int64) (int64, error) {
	if from >= to {
		return from, nil
	}
	// A preallocation that fails may keep what it got, which would take the last
	// of the disk from the node's other files.
	if free, err := l.fs.Free(); err != nil || free < to-from {
		return from, err
	}
	if err := f.Preallocate(to); errors.Is(err, disk.ErrFull) {
		return from, nil
	} else if err != nil {
		return 0, err
	}
	return to, f.Sync()
}
