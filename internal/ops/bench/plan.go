package bench

import (
	"container/heap"
	"encoding/binary"
	"math"
	"math/rand/v2"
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
}

// A planner fills in its next request, in order of time, or returns false.
type planner func(*request) bool

const never = time.Duration(math.MaxInt64)

// arrivals is a Poisson process that is known to have a given number of events:
// that many uniform times, drawn in increasing order.
type arrivals struct {
	rng  *rand.Rand
	left uint64
	rest float64 // of the run, in nanoseconds
	end  time.Duration
	next time.Duration // or never
}

func newArrivals(rng *rand.Rand, count uint64, duration time.Duration) *arrivals {
	a := &arrivals{rng: rng, left: count, rest: float64(duration), end: duration}
	a.take()
	return a
}

// take returns next, and draws the one after.
func (a *arrivals) take() time.Duration {
	at := a.next
	a.next = never
	if a.left > 0 {
		a.rest *= math.Exp(-a.rng.ExpFloat64() / float64(a.left))
		a.next = min(a.end-time.Duration(a.rest), a.end-1)
		a.left--
	}
	return at
}

// mix plans one lane's share of the ordinary traffic.
type mix struct {
	rng             *rand.Rand
	signer          *signer
	busy            []keyPair
	generated       genesis.Generated
	spends, lookups *arrivals
	later           delayed
	unruly          float64
	habits          []kind
	strangers       *rand.ChaCha8 // IDs of states that nobody has
}

func newMix(c Config, rng *rand.Rand, spends uint64, busy []keyPair) *mix {
	return &mix{
		rng: rng, signer: newSigner(c.Network.ID).withP256(c.P256Share), busy: busy, generated: genesis.Generated(c.Network.Generated),
		spends:  newArrivals(rng, spends, c.Duration),
		lookups: newArrivals(rng, uint64(math.Round(lookupShare*float64(spends))), c.Duration),
		unruly:  c.Unruly, habits: c.habits(),
		strangers: rand.NewChaCha8(randomHash()),
	}
}

func (m *mix) next(r *request) bool {
	soonest := min(m.spends.next, m.lookups.next)
	switch {
	case len(m.later) > 0 && m.later[0].at <= soonest:
		*r = *heap.Pop(&m.later).(*request)
	case soonest == never:
		return false
	case soonest == m.spends.next:
		m.planSpend(r)
	default:
		m.planLookup(r)
	}
	return true
}

func (m *mix) planSpend(r *request) {
	var owner keyPair
	if m.rng.Float64() < busyShare {
		owner = m.busy[m.rng.IntN(1+m.rng.IntN(len(m.busy)))] // the first few are the busiest
	} else {
		owner = m.signer.newOwner()
	}
	source := m.signer.newHash()
	*r = request{expectation: expectation{kind: fresh, at: m.spends.take()}, spend: m.signer.sign(&owner, source)}
	r.subtree = r.spend.StateID()[0]

	retried, raced := m.rng.Float64() < retryShare, m.rng.Float64() < rivalShare/((1+maxRivals)/2.0)
	if m.unruly > 0 && m.rng.Float64() < m.unruly {
		r.habit = m.habits[m.rng.IntN(len(m.habits))]
	}
	if !retried && !raced && r.habit == fresh {
		return
	}
	r.contest = &contest{payloads: []proof.Hash{r.spend.Payload}}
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
	if at := first.at + delay; at < m.spends.end {
		heap.Push(&m.later, &request{expectation: expectation{kind: k, at: at, contest: first.contest}, spend: spend})
	}
}

// planLookup leaves a recent lookup's state to be chosen when it is sent. Until
// there is one to choose, it stays a lookup of the stranger's ID given here.
func (m *mix) planLookup(r *request) {
	*r = request{expectation: expectation{kind: lookupRecent, at: m.lookups.take()}}
	draw, index := m.rng.Float64(), m.rng.Uint64N(max(m.generated.Leaves, 1))
	if draw < oldLookupShare && m.generated.Leaves > 0 {
		leaf := m.generated.Leaf(index)
		r.kind, r.id, r.payload = lookupOld, leaf.ID, leaf.Payload
		return
	}
	if draw >= (1+oldLookupShare)/2 {
		r.kind = lookupUnspent
	}
	for at := 0; at < len(r.id); at += 8 {
		binary.LittleEndian.PutUint64(r.id[at:], m.strangers.Uint64())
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
