package shardlog

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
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
	Vet(data []byte) error
	// Premature reports whether no honest leader would have logged it yet, for all that this
	// replica knows. It may only be behind, so the entry is dropped, and its leader sends it again.
	Premature(data []byte) bool
}

// vetting is the messages that wait for a verdict on their own data, or on an earlier one's.
type vetting struct {
	env    loop.Env
	vetter Vetter // nil takes everything on trust
	// accuse is told of a peer that has just been banned. jobEnded must call advance for each peer.
	accuse   func(peer int, why error)
	jobEnded func()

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
	take    func()
	vetted  bool
	verdict error
}

func (v *vetting) banned(peer int) bool { return v.env.Elapsed() < v.peers[peer].bannedUntil }

func (v *vetting) ban(peer int, why error) {
	v.peers[peer].bannedUntil = v.env.Elapsed() + banTime
	v.accuse(peer, why)
}

// add calls take if the host approves of the data, in the order in which the peer's messages came.
func (v *vetting) add(peer int, data []byte, take func()) {
	if v.vetter == nil {
		take()
		return
	}
	q := &v.peers[peer]
	if len(q.waiting) >= maxQueued || q.bytes >= maxBacklog {
		return
	}
	q.waiting = append(q.waiting, &arrival{data: data, take: take, vetted: len(data) == 0})
	q.bytes += len(data)
	v.advance(peer)
}

func (v *vetting) advance(peer int) {
	q := &v.peers[peer]
	for ; q.started < len(q.waiting) && (q.waiting[q.started].vetted || v.jobs < maxVetJobs); q.started++ {
		if a := q.waiting[q.started]; !a.vetted {
			v.start(a)
		}
	}
	ready := 0
	for ready < q.started && q.waiting[ready].vetted {
		ready++
	}
	taken := slices.Clone(q.waiting[:ready])
	q.waiting, q.started = slices.Delete(q.waiting, 0, ready), q.started-ready
	for _, a := range taken {
		q.bytes -= len(a.data)
		switch {
		case v.banned(peer):
		case a.verdict != nil:
			v.ban(peer, a.verdict)
		case len(a.data) == 0 || !v.vetter.Premature(a.data):
			a.take()
		}
	}
}

func (v *vetting) start(a *arrival) {
	v.jobs++
	v.env.Go(func() { a.verdict = v.vetter.Vet(a.data) }, func() {
		v.jobs--
		a.vetted = true
		v.jobEnded()
	})
}
