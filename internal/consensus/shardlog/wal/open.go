package wal

import (
	"errors"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// scanners is how many segments Open reads at once.
const scanners = 16

// Open recovers the log whose files are in the root of fs. It reads every
// header but only the last batch's data: Read finds any other damage.
// The log relies on fs to be under disk.Guard, which says what each failure means.
func Open(fs disk.FS, options Options) (*Log, error) { return openLog(fs, options, false) }

// openLog writes to no file of a log that is frozen.
func openLog(fs disk.FS, options Options, frozen bool) (*Log, error) {
	l := &Log{fs: fs, options: options, frozen: frozen, rand: rand.New(rand.NewChaCha8(options.Seed))}
	// An older state is that of an old disk. Without any, records fail to link
	// unless the log was never trimmed, which leaves it like one on a new disk.
	lost := func(err error) { l.lostState = err }
	state, value, err := disk.OpenCellOrSalvage(fs, stateFile, stateSize, lost)
	if errors.Is(err, disk.ErrCorrupt) {
		state, value, err = disk.OpenCellOrReset(fs, stateFile, stateSize, lost)
	}
	if err != nil {
		return nil, err
	}
	l.state = state
	if err = l.parseState(value); err == nil {
		l.savedBase = l.base.Index
		err = l.recover()
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func (l *Log) recover() error {
	if err := l.openNote(); err != nil {
		return err
	}
	if err := l.openSegments(); err != nil {
		return err
	}
	if err := l.completeFromCopies(); err != nil {
		return err
	}
	scans := make([]scanned, len(l.segments))
	var group errgroup.Group
	group.SetLimit(scanners)
	for i, s := range l.segments {
		group.Go(func() (err error) {
			scans[i], err = l.options.Early.scan(s)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var newest, unread, hidden []*record
	all, found := l.segments, trusted(scans)
	l.segments = nil
	for i, s := range all {
		if len(found[i]) == 0 {
			l.retired = append(l.retired, s)
			continue
		}
		l.segments = append(l.segments, s)
		for _, r := range found[i] {
			if r.headless {
				unread = append(unread, r)
				continue
			}
			if len(unread) > 0 {
				l.bridge(unread[0], r)
			} else {
				l.bridgeSegments(r)
			}
			l.replay(r)
			hidden = append(hidden, unread...)
			if l.record(r.Index) == r { // its leader had all that came before
				hidden = nil
			}
			newest, unread = found[i], nil
		}
	}
	l.keepHidden(append(hidden, unread...))
	l.term = l.Term()
	err := l.cutTornBatch(newest)
	l.evicted = l.Last().Index
	if err != nil || l.frozen {
		return err
	}
	return l.noteRecovered()
}

func (l *Log) openSegments() error {
	names, err := l.fs.List(".")
	if err != nil {
		return err
	}
	for _, name := range names {
		sequence, salt, ok := parseSegmentName(name)
		if !ok {
			continue
		}
		file, err := l.fs.OpenDirect(name)
		if err != nil {
			return err
		}
		s := &segment{name: name, salt: salt, file: file}
		if l.found != nil && l.found.salt == salt {
			s.note = l.found
		}
		l.segments, l.sequence = append(l.segments, s), sequence
		s.size, err = file.Size()
		if err != nil {
			return err
		}
	}
	return nil
}

// bridge puts a headless record in the log, if it lies between an entry of the log and a next
// record that is two entries on. It is then the entry that next names, and is damaged.
//
// It is known to follow that entry if it is of the same term, or if next names that term too.
// Otherwise it may follow a lost record that replaced it.
func (l *Log) bridge(headless, next *record) {
	lost := proof.Position{Term: next.previousTerm, Index: next.Index - 1}
	before, held := l.At(lost.Index - 1)
	follows := lost.Term == before.Term || next.twoBack == sumOfTerm(before.Term)
	if !held || !follows || l.Contains(lost) {
		return
	}
	headless.header = header{Position: lost, previousTerm: before.Term, marked: min(l.marked, before.Index)}
	if headless.link = next.previous; !headless.link.IsZero() {
		headless.previous = l.Link(before.Index)
	}
	headless.segment.highest = max(headless.segment.highest, headless.Index)
	l.link(headless)
}

// bridgeSegments is bridge for a header that was lost at the end of the segment before next's,
// where scan cannot tell it from unused space.
func (l *Log) bridgeSegments(next *record) {
	last := l.record(l.Last().Index)
	if last == nil || last.headless || last.segment == next.segment || next.offset != 0 {
		return
	}
	if s := last.segment; last.offset+last.stored() == s.used && s.used < s.size {
		l.bridge(&record{headless: true, segment: s, offset: s.used}, next)
	}
}

func (l *Log) replay(r *record) {
	switch {
	case r.Index <= l.base.Index:
		l.cutFrom(l.base.Index + 1)
	case l.Contains(proof.Position{Term: r.previousTerm, Index: r.Index - 1}):
		l.link(r)
		l.marked = max(l.marked, r.marked)
	default:
		l.stranded.add(r)
	}
}

// cutTornBatch ends the log at the first bad record of the last batch written,
// if the note does not cover it. It has no whole copy either, so it was never
// acknowledged. The rest of that batch is made durable.
// Nothing is written to the segment again, and the next record replaces the
// torn one, so an older torn batch needs no check. A record that cannot be read
// may be sound, and stays.
func (l *Log) cutTornBatch(newest []*record) error {
	if len(newest) == 0 {
		return nil
	}
	if err := newest[0].segment.file.Sync(); err != nil {
		return err
	}
	for i := len(newest) - 1; i >= 0; i-- {
		r := newest[i]
		if r.headless || r.segment.synced(r) { // it was not torn, and may have opened the batch
			break
		}
		switch _, err := load([]record{*r}); {
		case errors.Is(err, disk.ErrUnreadable):
		case err != nil && !errors.Is(err, disk.ErrCorrupt):
			return err
		case err != nil && l.record(r.Index) == r:
			l.cutFrom(r.Index)
		}
		if r.opensBatch {
			break
		}
	}
	return nil
}
