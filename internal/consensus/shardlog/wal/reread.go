package wal

import (
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// A block that cannot be read now may be sound, and this may be its only copy. So the
// log remembers each one that it has had to do without, and its owner has it tried again.

// ErrReadable means that entries which the log had to leave out can be read again.
var ErrReadable = errors.New("a part of the log that could not be read now can, and a new start will take it in")

// rereadsBeforeRestart gives a leader some seconds to send the stranded entries again. A lone replica has none.
const rereadsBeforeRestart = 10

// stranded is the sound records that Open could not link, for want of one before them.
// Once the base has passed that one, the next Open can.
type stranded struct {
	runs    []strandedRun
	rereads int // since the base has reached them
}

// strandedRun is records that follow the entries from first to last, of one term.
type strandedRun struct{ term, first, last uint64 }

func (s *stranded) add(r *record) {
	if n := len(s.runs) - 1; n >= 0 && s.runs[n].term == r.previousTerm && s.runs[n].last+2 == r.Index {
		s.runs[n].last++
		return
	}
	s.runs = append(s.runs, strandedRun{r.previousTerm, r.Index - 1, r.Index - 1})
}

// follow reports whether one of them comes just after a position.
func (s *stranded) follow(p proof.Position) bool {
	return slices.ContainsFunc(s.runs, func(run strandedRun) bool { return run.term == p.Term && run.first <= p.Index && p.Index <= run.last })
}

// keepHidden notes the unreadable blocks that the log may end at. It keeps their
// segments until the base has passed whatever entries they could hold.
func (l *Log) keepHidden(unread []*record) {
	unread = slices.DeleteFunc(unread, func(r *record) bool { return !r.unreadable })
	highest := l.base.Index
	for _, s := range l.segments {
		highest = max(highest, s.highest)
	}
	for _, r := range unread {
		r.segment.highest = highest + uint64(len(unread))
	}
	l.hidden = append(l.hidden, unread...)
}

// Hides reports whether the log may end where it does only because a block cannot be read.
// That is over once an entry is appended, since its leader has all that was committed.
func (l *Log) Hides() bool { return len(l.hidden) > 0 }

// GiveUpHidden says that a peer's tree has whatever was hidden.
func (l *Log) GiveUpHidden() { l.hidden = nil }

// Reread returns the job that tries unreadable blocks again, or nil if there are none. It mends
// the entry that Damaged names. It fails with ErrReadable if the log has come to be longer.
func (l *Log) Reread() *Job {
	var suspects []record
	for _, r := range l.hidden {
		suspects = append(suspects, record{segment: r.segment, offset: r.offset})
	}
	if p, ok := l.Damaged(); ok {
		r := l.record(p.Index)
		suspects = append(suspects, record{segment: r.segment, offset: r.offset})
	}
	if len(suspects) == 0 {
		return nil
	}
	var found []Entry
	return &Job{
		Run: func() {
			for _, r := range suspects {
				if e, err := reread(r); err == nil {
					found = append(found, e)
				}
			}
		},
		Done: func() error {
			for _, e := range found {
				// A log that was started again after e left out whatever follows its new base, too.
				restartedAfter := len(l.records) == 0 && e.Index <= l.base.Index
				if !l.Mend(e.Position, e.Data) && l.Hides() && (e.Compare(l.Last()) > 0 || restartedAfter) {
					return ErrReadable
				}
			}
			if l.Hides() && len(l.records) == 0 && l.savedBase == l.base.Index && l.stranded.follow(l.base) {
				if l.stranded.rereads++; l.stranded.rereads > rereadsBeforeRestart {
					return ErrReadable
				}
			}
			return nil
		},
	}
}

// reread reads whatever record is stored in r's place, header and all.
func reread(r record) (Entry, error) {
	block, err := r.segment.read(disk.AlignedBuffer(disk.Align), r.offset)
	if err != nil {
		return Entry{}, err
	}
	h, ok := parseHeader(block, r.segment.salt)
	if !ok {
		return Entry{}, fmt.Errorf("no record starts at %d", r.offset)
	}
	stored := []record{{header: h, segment: r.segment, offset: r.offset}}
	_, err = load(stored)
	return stored[0].entry(), err
}

// Unreadable reports whether the last read of a damaged entry failed, as against giving wrong bytes.
func (l *Log) Unreadable(p proof.Position) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.record(p.Index)
	return r != nil && r.unreadable
}

// Failed returns the error of a read that the disk refused altogether, after which the node must stop.
func (l *Log) Failed() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failedRead
}
