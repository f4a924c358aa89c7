package shardlog

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/disk"
)

// A marked entry is never dropped, so one that no round can take would stop the shard. A replica
// therefore stores only what its host has vetted. A mark needs two replicas, and so an honest one.

const (
	maxVetJobs = 8
	maxQueued  = 1 << 12 // messages of one peer, whose data maxBacklog bounds
	// banTime is how long a peer is ignored for a false entry: enough to elect another leader.
	banTime = 3 * time.Second
)

// Vetter is the host's judge of the entries that peers send.
type Vetter interface {
	// Vet says why no honest leader would ever log the data. It runs in a job.
	// The aid may be missing or false, so the verdict must not depend on it.
	Vet(data, aid []byte) error
	// Premature reports whether no honest leader would have logged it yet, for all that this
	// replica knows. It may only be behind, so the entry is dropped, and its leader sends it again.
	Premature(data []byte) bool
}

// vetting is the messages that wait for a verdict on their own data, or on an earlier one's.
type vetting struct {
	peers [roster.MaxReplicas]vetQueue
	jobs  int
}

type vetQueue struct {
	waiting     []*arrival
	started     int // so many of the first have had their job, or need none
	bytes       int
	bannedUntil time.Duration
}

type arrival struct {
	data    []byte
	aid     []byte
	take    func()
	vetted  bool
	verdict error
}

func (l *Log) banned(peer int) bool { return l.env.Elapsed() < l.vetting.peers[peer].bannedUntil }

// afterVetting calls take if the host approves of the data, in the order in which the peer's messages came.
func (l *Log) afterVetting(peer int, data, aid []byte, take func()) {
	if l.config.Vetter == nil {
		take()
		return
	}
	q := &l.vetting.peers[peer]
	if len(q.waiting) >= maxQueued || q.bytes >= maxBacklog {
		return
	}
	q.waiting = append(q.waiting, &arrival{data: data, aid: aid, take: take, vetted: len(data) == 0})
	q.bytes += len(data) + len(aid)
	l.advanceVetting(peer)
}

// vetAppend drops an entry that was damaged on its way, for which its leader is not to blame.
func (l *Log) vetAppend(peer int, a *Append) {
	if len(a.Data) <= MaxEntry && disk.Checksum(0, a.Data) == a.Sum {
		l.afterVetting(peer, a.Data, a.Aid, func() { l.onAppend(peer, a) })
	}
}

func (l *Log) advanceVetting(peer int) {
	q := &l.vetting.peers[peer]
	for ; q.started < len(q.waiting) && (q.waiting[q.started].vetted || l.vetting.jobs < maxVetJobs); q.started++ {
		if a := q.waiting[q.started]; !a.vetted {
			l.startVetting(a)
		}
	}
	ready := 0
	for ready < q.started && q.waiting[ready].vetted {
		ready++
	}
	taken := slices.Clone(q.waiting[:ready])
	q.waiting, q.started = slices.Delete(q.waiting, 0, ready), q.started-ready
	for _, a := range taken {
		q.bytes -= len(a.data) + len(a.aid)
		switch {
		case l.banned(peer):
		case a.verdict != nil:
			l.ban(peer, a.verdict)
		case len(a.data) == 0 || !l.config.Vetter.Premature(a.data):
			a.take()
		}
	}
}

func (l *Log) startVetting(a *arrival) {
	l.vetting.jobs++
	l.env.Go(func() { a.verdict = l.config.Vetter.Vet(a.data, a.aid) }, func() {
		l.vetting.jobs--
		a.vetted = true
		if l.closed {
			return
		}
		for _, peer := range l.peers() {
			l.advanceVetting(peer)
		}
		l.settle()
	})
}

func (l *Log) ban(peer int, why error) {
	l.env.Log.Error("a peer sent a false log entry: it lies, or its memory is bad", "peer", l.names[peer], "error", why)
	l.vetting.peers[peer].bannedUntil = l.env.Elapsed() + banTime
	if peer == l.leader {
		l.loseLeader("it sent a false entry")
	}
}
