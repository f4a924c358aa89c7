package plain

import (
	"errors"
	"time"

	"keelstone.example/keelstone/internal/disk"
	"keelstone.example/keelstone/internal/intake/wal"
)

const (
	stallAfter = 2 * time.Second        // a sync or a mark that takes this long has stalled
	retryFull  = 250 * time.Millisecond // between tries at a full disk
	checkFree  = time.Second
	shortBytes = 2 << 30   // with less free, no tail is kept for peers
	leastBytes = 256 << 20 // with less free, new spends should be refused
	maxHeld    = 1 << 14   // acknowledgements that wait for a sync
)

// diskState is the log's dealings with its files.
type diskState struct {
	held      []heldAnswer
	stuck     int           // ticks for which a sync has been awaited
	flushAt   time.Duration // when a write may next be tried
	tidyAt    time.Duration
	checkAt   time.Duration
	checking  bool
	full      bool // a write failed for lack of space, and none has worked since
	short     bool
	scarce    bool
	lastSyncs uint64
}

type heldAnswer struct {
	changes uint64
	to      int
	s       *Signal
}

func (l *Log) holdUntilSynced(to int, s *Signal) {
	if d := &l.disk; len(d.held) < maxHeld || to == l.self {
		d.held = append(d.held, heldAnswer{l.wal.Changes(), to, s})
	}
	l.releaseSynced()
}

func (l *Log) releaseSynced() {
	for d := &l.disk; len(d.held) > 0 && d.held[0].changes <= l.wal.Synced(); {
		a := d.held[0]
		if d.held = d.held[1:]; a.to == l.self {
			l.onSignal(a.to, a.s)
		} else {
			l.env.Send(l.names[a.to], a.s)
		}
	}
}

func (l *Log) startJobs() {
	d, now := &l.disk, l.env.Elapsed()
	if now >= d.flushAt {
		l.run(l.wal.Flush(), &d.flushAt, func() {
			syncSeconds.Observe((l.env.Elapsed() - now).Seconds())
			d.full = d.full && l.wal.Backlog() > 0
		})
	}
	if now >= d.tidyAt {
		l.run(l.wal.Tidy(), &d.tidyAt, func() {})
	}
}

// run does a job, if there is one. On a full disk it sets when to try again.
func (l *Log) run(job *wal.Job, retryAt *time.Duration, worked func()) {
	if job == nil {
		return
	}
	l.env.Go(job.Run, func() {
		if l.closed {
			return
		}
		switch err := job.Done(); {
		case errors.Is(err, disk.ErrFull):
			*retryAt = l.env.Elapsed() + retryFull
			l.noRoom(err, retryAt == &l.disk.flushAt)
		case err != nil:
			l.fail(err)
			return
		default:
			worked()
		}
		l.releaseSynced()
		l.settle()
	})
}

func (l *Log) noRoom(err error, blocking bool) {
	d := &l.disk
	if blocking && !d.full {
		l.env.Log.Error("the disk is full; the log waits for room", "error", err)
		d.full = true
	}
	d.short = true
	l.trim()
}

func (l *Log) diskStalled() bool {
	return l.disk.full || time.Duration(l.disk.stuck)*tick > stallAfter
}

func (l *Log) tickDisk() {
	d, now := &l.disk, l.env.Elapsed()
	d.stuck++
	if synced := l.wal.Synced(); synced != d.lastSyncs || synced == l.wal.Changes() {
		d.lastSyncs, d.stuck = synced, 0
	}
	if d.checking || now < d.checkAt {
		return
	}
	d.checking, d.checkAt = true, now+checkFree
	l.exportMetrics()
	var free int64
	var err error
	l.env.Go(func() { free, err = l.env.FS.Free() }, func() {
		if d.checking = false; err == nil && !l.closed {
			d.short, d.scarce = free < shortBytes, free < leastBytes
			l.trim()
		}
	})
}

// trim drops what neither the host, nor Raft, nor a peer that lags a little needs.
func (l *Log) trim() {
	keep := l.config.TailBytes
	if l.disk.short {
		keep = 0
	}
	l.wal.Trim(min(l.hostCut.Index, l.commit), keep, maxTail)
}
