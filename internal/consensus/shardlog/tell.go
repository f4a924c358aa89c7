package shardlog

import (
	"time"

	"keelstone.example/keelstone/proof"
)

// told is what the host has heard.
type told struct {
	marked    proof.Position
	term      uint64 // of the Leading in force, or zero
	behind    proof.Position
	behindAt  time.Duration // when Behind may next be called
	scheduled bool
}

// settle ends every event: it starts the disk work that is due, and tells the host what changed.
func (l *Log) settle() {
	if !l.closed {
		l.startJobs()
	}
	for !l.closed {
		told := l.tellHost()
		if !told {
			return
		}
	}
}

// settleLater is settle for calls that the host made.
func (l *Log) settleLater() {
	if !l.told.scheduled {
		l.told.scheduled = true
		l.env.After(0, func() {
			l.told.scheduled = false
			l.settle()
		})
	}
}

// tellHost makes one call that is due, and reports whether there was one.
func (l *Log) tellHost() bool {
	t, term := &l.told, l.establishedTerm()
	switch {
	case t.term != 0 && t.term != term:
		t.term = 0
		l.host.Following()
	case t.marked != l.Marked():
		t.marked = l.Marked()
		l.host.Marked()
	case t.term != term:
		t.term = term
		l.env.Log.Info("leading the shard", "term", term)
		l.host.Leading(term)
	case t.behind != proof.Position{}:
		need := t.behind
		t.behind, t.behindAt = proof.Position{}, l.env.Elapsed()+time.Second
		l.host.Behind(need)
	default:
		return false
	}
	return true
}

func (l *Log) behind(need proof.Position) {
	if l.env.Elapsed() >= l.told.behindAt {
		l.told.behind = need
	}
}
