package bench

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/proof"
)

// request is one thing to send.
type request struct {
	expectation
	spend proof.SignedSpend
	id    proof.Hash // of a lookup
	habit kind       // what a fresh spend's client sends while it has no proof; fresh for nothing
	// terminal is the same for all the spends of one upload, which share a connection. It is 0 for other requests.
	terminal uint32
}

// A planner fills in its next request, in order of time, or returns false.
type planner func(*request) bool

// mix plans one lane's share of the ordinary traffic.
type mix struct {
	rng       *rand.Rand
	signer    *signer
	busy      []keyPair
	generated genesis.Generated
	end       time.Duration
	sources   []source
	later     delayed
	unruly    float64
	habits    []kind
	strangers *rand.ChaCha8 // IDs of states that nobody has

	// Each replay has one later spend kept, so every replay is of another state.
	originals []original // oldest first
	toKeep    int
}

// source is the times at which one kind of request is due.
type source struct {
	*arrivals
	kind kind
}

// original is a fresh spend that is kept to be replayed.
type original struct {
	at      time.Duration
	spend   proof.SignedSpend
	contest *contest
}

// newMix plans one part of the traffic.
func newMix(c Config, s shape, rng *rand.Rand, p part, busy []keyPair) *mix {
	m := &mix{
		rng: rng, signer: newSigner(c.Network.ID).withP256(c.P256Share), busy: busy, generated: genesis.Generated(c.Network.Generated),
		end: c.Duration, unruly: c.Unruly, habits: c.habits(), strangers: rand.NewChaCha8(randomHash()),
	}
	add := func(k kind, s shape, rate float64) {
		if rate > 0 {
			m.sources = append(m.sources, source{newArrivals(rng, (s.count(rate)+uint64(p.number))/uint64(p.of), s), k})
		}
	}
	add(fresh, s, c.Rate)
	reads := c.reads().byKind()
	for _, k := range slices.Sorted(maps.Keys(reads)) {
		add(k, s, reads[k].Share*c.Rate)
		add(k, steady(c.Duration), reads[k].Rate)
	}
	return m
}

func (m *mix) next(r *request) bool {
	soonest := slices.MinFunc(m.sources, func(a, b source) int { return cmp.Compare(a.next, b.next) })
	switch {
	case len(m.later) > 0 && m.later[0].at <= soonest.next:
		*r = *heap.Pop(&m.later).(*request)
	case soonest.next == never:
		return false
	case soonest.kind == fresh:
		m.planSpend(r, soonest.take())
	case soonest.kind == retry:
		m.planReplay(r, soonest.take())
	default:
		m.planLookup(r, soonest.kind, soonest.take())
	}
	return true
}

func (m *mix) planSpend(r *request, at time.Duration) {
	var owner keyPair
	if m.rng.Float64() < busyShare {
		owner = m.busy[m.rng.IntN(1+m.rng.IntN(len(m.busy)))] // the first few are the busiest
	} else {
		owner = m.signer.newOwner()
	}
	source := m.signer.newHash()
	*r = request{expectation: expectation{kind: fresh, at: at}, spend: m.signer.sign(&owner, source)}
	r.subtree = r.spend.StateID()[0]

	retried, raced := m.rng.Float64() < retryShare, m.rng.Float64() < rivalShare/((1+maxRivals)/2.0)
	if m.unruly > 0 && m.rng.Float64() < m.unruly {
		r.habit = m.habits[m.rng.IntN(len(m.habits))]
	}
	kept := m.toKeep > 0
	if !retried && !raced && !kept && r.habit == fresh {
		return
	}
	r.contest = &contest{payloads: []proof.Hash{r.spend.Payload}}
	if kept {
		m.toKeep--
		m.originals = append(m.originals, original{at, r.spend, r.contest})
	}
	if retried {
		m.follow(r, retry, time.Duration(m.rng.Int64N(int64(maxRetryDelay))), r.spend)
	}
	if raced {
		for range 1 + m.rng.IntN(maxRivals) {
			spend := m.signer.sign(&owner, source)
			r.contest.payloads = append(r.contest.payloads, spend.Payload)
			m.follow(r, rival, time.Duration(m.rng.ExpFloat64()*float64(meanRivalDelay)), spend)
		}
	}
}

// follow plans another spend of first's state, unless the run will be over.
func (m *mix) follow(first *request, k kind, delay time.Duration, spend proof.SignedSpend) {
	if at := first.at + delay; at < m.end {
		heap.Push(&m.later, &request{expectation: expectation{kind: k, at: at, contest: first.contest}, spend: spend})
	}
}

// planReplay sends a spend again once it is replayAge old. A generated leaf cannot
// be replayed, since no key hashes to its ID. While no spend is old enough,
// a lookup of one takes the replay's place, and reads the disk as much.
func (m *mix) planReplay(r *request, at time.Duration) {
	m.toKeep++
	if len(m.originals) == 0 || at-m.originals[0].at < replayAge {
		m.planLookup(r, lookupOld, at)
		return
	}
	first := &m.originals[0]
	*r = request{expectation: expectation{kind: retry, replay: true, at: at, contest: first.contest}, spend: first.spend}
	m.originals = m.originals[1:]
}

// planLookup leaves a recent lookup's state to be chosen when it is sent. Until
// there is one to choose, it stays a lookup of the stranger's ID given here.
func (m *mix) planLookup(r *request, k kind, at time.Duration) {
	*r = request{expectation: expectation{kind: k, at: at}}
	if k == lookupOld && m.generated.Leaves > 0 {
		leaf := m.generated.Leaf(m.rng.Uint64N(m.generated.Leaves))
		r.id, r.payload = leaf.ID, leaf.Payload
		return
	}
	if k == lookupOld {
		r.kind = lookupRecent
	}
	for at := 0; at < len(r.id); at += 8 {
		binary.LittleEndian.PutUint64(r.id[at:], m.strangers.Uint64())
	}
}

// planUploads returns a planner of one kind of upload.
func planUploads(c Config, u Upload, rng *rand.Rand) planner {
	type upload struct {
		at       time.Duration
		left     int
		terminal uint32
	}
	var uploads []upload
	u.each(rng, c.Duration, func(at time.Duration) time.Duration {
		uploads = append(uploads, upload{at, int(u.Spends.draw(rng)), 1 + rng.Uint32N(1<<31)})
		return 0
	})
	s := newSigner(c.Network.ID).withP256(c.P256Share)
	return func(r *request) bool {
		if len(uploads) == 0 {
			return false
		}
		first := &uploads[0]
		*r = request{expectation: expectation{kind: fresh, at: first.at}, spend: s.signNew(), terminal: first.terminal}
		r.subtree = r.spend.StateID()[0]
		first.left--
		if first.left == 0 {
			uploads = uploads[1:]
		}
		return true
	}
}

// delayed is a heap of requests by time.
type delayed []*request

func (d delayed) Len() int           { return len(d) }
func (d delayed) Less(i, j int) bool { return d[i].at < d[j].at }
func (d delayed) Swap(i, j int)      { d[i], d[j] = d[j], d[i] }
func (d *delayed) Push(r any)        { *d = append(*d, r.(*request)) }
func (d *delayed) Pop() any {
	last := (*d)[len(*d)-1]
	*d = (*d)[:len(*d)-1]
	return last
}
