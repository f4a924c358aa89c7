package ledger

import (
	"sync/atomic"
	"time"
)

// jobs counts the work that uses the tree or the store, since neither may be
// closed, nor a range dropped, under it.
type jobs struct {
	running     int
	splits      int         // applied since the tree was loaded
	beforeSplit int         // running jobs that began before the last of those
	whenIdle    func()      // set by Retire
	unwanted    atomic.Bool // likewise, for long jobs to see
}

// Run starts a job that uses the tree or the store. done is skipped if the
// ledger has been retired meanwhile.
func (l *Ledger) Run(work func() error, done func(error)) {
	if l.Retired() {
		return
	}
	l.jobs.running++
	splits := l.jobs.splits
	var err error
	l.env.Go(func() { err = work() }, func() {
		l.jobs.running--
		if splits != l.jobs.splits {
			l.jobs.beforeSplit--
		}
		switch {
		case !l.Retired():
			done(err)
		case l.jobs.running == 0:
			l.jobs.whenIdle()
		}
	})
}

// runAndAdvance is Run for a job that applying a round may be waiting for. done
// reports whether the job got anywhere. If not, the next tick tries again.
func (l *Ledger) runAndAdvance(work func() error, done func(error) bool) {
	l.Run(work, func(err error) {
		progressed := done(err)
		if progressed {
			l.Advance()
		}
	})
}

// After runs f once d has passed, unless the ledger has been retired.
func (l *Ledger) After(d time.Duration, f func()) {
	l.env.After(d, func() {
		if !l.Retired() {
			f()
		}
	})
}

// Retire takes the ledger out of service, and calls idle once no job uses it.
func (l *Ledger) Retire(idle func()) {
	l.state, l.view.Snapshot, l.caughtUpPoll = retired, nil, 0
	l.jobs.whenIdle = idle
	l.jobs.unwanted.Store(true)
	if l.jobs.running == 0 {
		idle()
	}
}
