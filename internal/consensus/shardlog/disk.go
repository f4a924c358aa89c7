package shardlog

import (
	"errors"
	"math"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/sys/disk"
)

const (
	stallAfter = 2 * time.Second        // a sync that takes this long has stalled
	retryFull  = 250 * time.Millisecond // between tries at a full disk
	checkFree  = time.Second
	shortBytes = 2 << 30   // with less free, no tail is kept for peers that only lag
	leastBytes = 256 << 20 // with less free, new spends should be refused
	maxHeld    = 1 << 14   // acknowledgements that wait for a sync

	// While a follower copies a tree, and until it has the log after that, the leader keeps far
	// more: up to half as much as is free beyond leastBytes. Otherwise each copy could be too old by the time it is done.
	copyingEntries = 1 << 20
	copyingTime    = time.Minute // of silence, after which it is given up
)

// space is how much of the disk was free when it was last measured.
type space int

const (
	ample  space = iota
	short        // under shortBytes
	scarce       // under leastBytes
)

func spaceOf(free int64) space {
	switch {
	case free < leastBytes:
		return scarce
	case free < shortBytes:
		return short
	}
	return ample
}

// diskState is the log's dealings with its files.
type diskState struct {
	held                 []heldAnswer
	stuck                int           // ticks for which a sync has been awaited
	lastSync, syncBefore time.Duration // how long they took
	syncBegan            time.Duration
	flushAt              time.Duration // when a write may next be tried
	tidyAt               time.Duration
	checkAt              time.Duration
	checking             bool
	rereadAt             time.Duration
	rereading            bool
	full                 bool // a write failed for lack of space, and none has worked since
	space                space
	free                 int64
	lastSyncs            uint64
}

// heldAnswer is a Raft message that promises the first so many changes to the log are durable.
type heldAnswer struct {
	changes uint64
	m       *pb.Message
}

func (l *Log) holdUntilSynced(m *pb.Message) {
	d := &l.disk
	switch {
	case len(d.held) == 0 && l.wal.Synced() == l.wal.Changes():
		l.release(m)
	case len(d.held) < maxHeld || m.GetTo() == raftID(l.self):
		d.held = append(d.held, heldAnswer{l.wal.Changes(), m})
	}
}

func (l *Log) release(m *pb.Message) {
	if m.GetTo() == raftID(l.self) {
		l.step(m)
	} else {
		l.signal(m)
	}
}

// releaseSynced sends the answers that are now true, leaving out each
// acknowledgement that the next one covers.
func (l *Log) releaseSynced() {
	d, synced := &l.disk, l.wal.Synced()
	for len(d.held) > 0 && d.held[0].changes <= synced {
		m := d.held[0].m
		d.held = d.held[1:]
		if len(d.held) == 0 || d.held[0].changes > synced || !covers(d.held[0].m, m) {
			l.release(m)
		}
	}
	l.drain()
}

func covers(later, m *pb.Message) bool {
	acknowledgements := m.GetType() == pb.MsgAppResp && later.GetType() == pb.MsgAppResp
	return acknowledgements && later.GetTo() == m.GetTo() && later.GetTerm() == m.GetTerm() && later.GetIndex() >= m.GetIndex()
}

func (l *Log) startJobs() {
	d, now := &l.disk, l.env.Elapsed()
	for now >= d.flushAt {
		if !l.wal.Flushing() {
			d.syncBegan = now
		}
		job := l.wal.Flush()
		if job == nil {
			break
		}
		l.run(job, &d.flushAt, l.flushed)
	}
	if now >= d.tidyAt {
		l.run(l.wal.Tidy(), &d.tidyAt, func() {})
	}
}

// flushed follows each job of a batch, and times the whole.
func (l *Log) flushed() {
	if d := &l.disk; !l.wal.Flushing() {
		d.lastSync, d.syncBefore = l.env.Elapsed()-d.syncBegan, d.lastSync
		syncSeconds.Observe(d.lastSync.Seconds())
		d.full = d.full && l.wal.Backlog() > 0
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
	d.space, d.free = max(d.space, short), 0
	l.trim()
}

func (l *Log) diskStalled() bool { return l.disk.full || time.Duration(l.disk.stuck)*tick > stallAfter }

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
		d.checking = false
		if err == nil && !l.closed {
			d.space, d.free = spaceOf(free), free
			l.trim()
		}
	})
}

// trim drops what neither the host, nor Raft, nor a peer that lags a little needs.
func (l *Log) trim() {
	upTo, keep := min(l.hostCut.Index, l.commit, l.hold), l.config.TailBytes
	if l.disk.space != ample {
		keep = 0
	}
	l.wal.Trim(min(upTo, l.awaitedAfter()), keep, maxTail)
	l.wal.Trim(upTo, keep+max(l.disk.free-leastBytes, 0)/2, copyingEntries)
}

// awaitedAfter returns the lowest index after which a follower that has had to copy a tree still needs the log.
// A learner may need any of it, from any replica.
func (l *Log) awaitedAfter() uint64 {
	if l.learning == nil && len(l.roster.LearnersOf(l.config.Shard)) > 0 {
		return 0
	}
	lowest := uint64(math.MaxUint64)
	for peer := range l.names {
		if l.leading != nil && l.env.Elapsed() < l.leading.copyingUntil[peer] {
			lowest = min(lowest, l.progress(peer).Match)
		}
	}
	return lowest
}

// extendCopying follows each answer of a follower. One that was sent for a tree counts as copying until it has caught up.
func (l *Log) extendCopying(peer int) {
	if until, now := &l.leading.copyingUntil[peer], l.env.Elapsed(); now < *until && l.progress(peer).Match < l.hostCut.Index {
		*until = now + copyingTime
	}
}
