package dispatch

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// A spend for a shard that has no leader may have been accepted by way of a gateway that is gone. The seats have the
// receipts, so they are asked before it is refused. If three name one place in one shard's log, one of them is
// honest. The spend is then accepted here too, and gets its outcome as any other would (carry.go).

const (
	honestWord = proof.CommitteeSize - proof.Quorum + 1
	// traceWait is how long a refusal waits for the seats.
	traceWait = 500 * time.Millisecond
)

// tracing is where a spend stands with that question.
type tracing uint8

const (
	untraced tracing = iota
	beingTraced
	traced
	tracedLate // a round has taken its entry, but it came too late to be told that it is accepted
)

// trace is a batch of spends that the seats are asked about.
type trace struct {
	tags    []uint64
	digests []byte
	sentAt  Instant
}

// tally is the seats' answers to one trace.
type tally struct {
	count  int                  // of spends
	silent []roster.Node        // have yet to answer
	named  map[wire.Found]uint8 // a bit for each seat
}

// tallies holds those that are open, by their tags. It is safe for concurrent use.
type tallies struct {
	mu    sync.Mutex
	byTag map[uint64]*tally
}

func (ts *tallies) open(tag uint64, count int, asked []roster.Node) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.byTag[tag] = &tally{count, slices.Clone(asked), map[wire.Found]uint8{}}
}

// take counts an answer, and reports whether that settles its trace.
func (ts *tallies) take(from roster.Node, m *wire.Traced) bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t, isSender := ts.byTag[m.Tag], func(n roster.Node) bool { return n.Name == from.Name }
	if t == nil || !slices.ContainsFunc(t.silent, isSender) {
		return false
	}
	t.silent = slices.DeleteFunc(t.silent, isSender)
	for _, found := range wire.FoundIn(m.Data, t.count) {
		if found.Place < t.count {
			t.named[found] |= 1 << from.Seat()
		}
	}
	return t.settled()
}

// seatsOf has a bit for each seat, which may be several nodes.
func seatsOf(nodes []roster.Node) (seats uint8) {
	for _, n := range nodes {
		seats |= 1 << n.Seat()
	}
	return seats
}

// settled reports that the answers which are still out could change nothing.
func (t *tally) settled() bool {
	out := seatsOf(t.silent)
	for _, seats := range t.named {
		if bits.OnesCount8(seats) < honestWord && bits.OnesCount8(seats|out) >= honestWord {
			return false
		}
	}
	return bits.OnesCount8(out) < honestWord
}

// end closes a trace if it is settled or late. It returns the latest acceptance of each of its spends, or a zero one.
func (ts *tallies) end(q *trace, late bool) (places []wire.Found, ended bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.byTag[q.tags[0]]
	if !late && !t.settled() {
		return nil, false
	}
	delete(ts.byTag, q.tags[0])
	places = make([]wire.Found, t.count)
	for found, seats := range t.named {
		if bits.OnesCount8(seats) >= honestWord && found.Follows(places[found.Place]) {
			places[found.Place] = found
		}
	}
	return places, true
}

// traces reports whether an unaccepted spend waits for the seats' word, and asks for that if it is time.
func (d *Dispatcher) traces(r *request, rt *route) bool {
	if r.tracing != untraced || rt.spends.open {
		return r.tracing == beingTraced && !rt.spends.open
	}
	if d.now-rt.leaderSeen <= min(standstillWait, 2*d.view.round) || !d.hasSeats {
		return false
	}
	q, digest := &rt.trace, wire.ReceiptOf(r.Spend.Append(make([]byte, 0, proof.MaxSpendSize)))
	r.tracing, q.tags, q.digests = beingTraced, append(q.tags, r.tag(probeTry)), append(q.digests, digest[:]...)
	if len(q.tags) == wire.MaxEntrySpends {
		d.flushTrace(rt)
	}
	return true
}

// flushTrace sends a batch that is full, or else one in each sweep's time.
func (d *Dispatcher) flushTrace(rt *route) {
	q := rt.trace
	if len(q.tags) == 0 || len(q.tags) < wire.MaxEntrySpends && q.sentAt != 0 && d.now-q.sentAt < sweepEvery {
		return
	}
	rt.trace, q.sentAt = trace{sentAt: d.now}, d.now
	seats := d.view.seats()
	d.view.tallies.open(q.tags[0], len(q.tags), seats)
	for _, seat := range seats {
		d.host.Send(seat.Name, &wire.Trace{Tag: q.tags[0], Shard: rt.shard, Bulk: wire.Bulk{Data: q.digests}})
	}
	d.traced = append(d.traced, q)
}

// cameBefore reports whether a request arrived before a round did. Short rounds may reach a deadline while a silent leader is waited for.
func (d *Dispatcher) cameBefore(r *request, number uint64) bool {
	round := d.view.Chain.Kept(number)
	return number > d.tip.CutRound() || number > 0 && round != nil && r.wantedAt < round.Arrived
}

// attendTraces acts on the traces that have ended.
func (d *Dispatcher) attendTraces() {
	open := d.traced
	d.traced = nil
	for _, q := range open {
		places, ended := d.view.tallies.end(&q, d.now-q.sentAt >= traceWait)
		if !ended {
			d.traced = append(d.traced, q)
		}
		for i, found := range places {
			r, _ := d.table.find(q.tags[i])
			if r == nil || r.state.logged() {
				continue
			}
			r.tracing = traced
			place := Acceptance{Shard: found.Shard, Position: found.Position, Deadline: found.Deadline}
			switch covered, _ := d.progress(place); {
			case place.Deadline == 0 || d.owners[r.ID[0]].spends.open: // a leader speaks for itself
			case d.inTouch && d.cameBefore(r, place.Deadline): // out of touch, it cannot tell whether that deadline is still to come
				r.toLeader.open = false
				d.notifyAll(r, place)
			case covered: // otherwise it has expired, and is to be logged afresh
				r.tracing = tracedLate
			}
			d.attend(r)
		}
	}
}
