package fetch

import (
	"cmp"
	"time"
)

// saveEvery is the pause between two flushes of a store that is being filled, and so about how much of
// a copy a crash or a reload can cost. A flush takes several syncs, however few leaves there are.
const saveEvery = time.Second

// saving is how far a transfer's subtrees are durable.
type saving struct {
	unsaved  bool // a subtree has been filled since the last flush began
	flushing bool
	savedAt  time.Duration
	ending   bool  // nothing more is asked for
	err      error // that it ends with
}

func (f *Fetcher) saveIfDue() {
	if t := f.transfer; t.unsaved && !t.flushing && f.env.Elapsed()-t.savedAt >= saveEvery {
		f.save()
	}
}

func (f *Fetcher) save() {
	t := f.transfer
	t.unsaved, t.flushing = false, true
	f.ledger.Run(f.ledger.Store().Flush, func(err error) {
		t.flushing, t.savedAt = false, f.env.Elapsed()
		if f.current() == t && (t.ending || err != nil) {
			f.end(err)
		}
	})
}

// end stops asking, and reports once the subtrees that came are durable. After an error too: the next try need not fetch them.
func (f *Fetcher) end(err error) {
	t := f.transfer
	for _, w := range t.active {
		w.forgetRequests()
	}
	t.ending, t.err = true, cmp.Or(t.err, err)
	switch {
	case t.flushing:
	case t.unsaved:
		f.save()
	default:
		f.transfer = nil
		t.done(t.err)
	}
}
