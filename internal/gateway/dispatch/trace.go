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
// shard's receipts, so they are asked before it is refused. If three name one place in the log, one of them is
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
)

// trace is a batch of spends that the seats are asked about.
type trace struct {
	tags    []uint64
	digests []byte
	shard   uint16
	sentAt  Instant
}

// tally is the seats' answers to one trace.
type tally struct {
	count  int               // of spends
	silent []roster.Node     // have yet to answer
	named  map[receipt]uint8 // a bit for each seat
}

type receipt struct {
	place    int // in the trace
	position proof.Position
	deadline uint64
}

// tallies holds those that are open, by their tags. It is safe for concurrent use.
type tallies struct {
	mu    sync.Mutex
	byTag map[uint64]*tally
}

func (ts *tallies) open(tag uint64, count int, asked []roster.Node) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.byTag[tag] = &tally{count, slices.Clone(asked), map[receipt]uint8{}}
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
	for data, left := m.Data, t.count; left > 0; left-- {
		a, rest, err := wire.NextAnswer(data)
		if err != nil {
			break
		}
		data = rest
		if position, deadline, err := wire.ParseAccepted(a.Body); err == nil && a.Tag < uint64(t.count) {
			t.named[receipt{int(a.Tag), position, deadline}] |= 1 << from.Seat()
		}
	}
	return t.settled()
}

// settled reports that the answers which are still out could change nothing.
func (t *tally) settled() bool {
	var out uint8
	for _, n := range t.silent {
		out |= 1 << n.Seat()
	}
	for _, seats := range t.named {
		if bits.OnesCount8(seats) < honestWord && bits.OnesCount8(seats|out) >= honestWord {
			return false
		}
	}
	return bits.OnesCount8(out) < honestWord
}

// end closes a trace if it is settled or late. It returns the latest acceptance of each of its spends, or a zero one.
func (ts *tallies) end(q *trace, late bool) (places []Acceptance, ended bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.byTag[q.tags[0]]
	if !late && !t.settled() {
		return nil, false
	}
	delete(ts.byTag, q.tags[0])
	places = make([]Acceptance, t.count)
	for r, seats := range t.named {
		old := &places[r.place]
		if bits.OnesCount8(seats) >= honestWord && r.position.Index > old.Position.Index {
			*old = Acceptance{Shard: q.shard, Position: r.position, Deadline: r.deadline}
		}
	}
	return places, true
}

// traces reports whether an unaccepted spend waits for the seats' word, and asks for that if it is time.
func (d *Dispatcher) traces(r *request, rt *route) bool {
	if r.tracing != untraced || rt.spends.open {
		return r.tracing == beingTraced && !rt.spends.open
	}
	if d.now-rt.leaderSeen <= min(standstillWait, 2*d.view.round) || d.tip.CutOf == nil || !d.inTouch || d.view.Mirror || d.tip.CutRound() > rt.ledIn+d.view.carriedRounds {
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
	rt.trace, q.shard, q.sentAt = trace{sentAt: d.now}, rt.shard, d.now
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
		for i, place := range places {
			r, _ := d.table.find(q.tags[i])
			if r == nil || r.state.logged() {
				continue
			}
			r.tracing = traced
			// Past its deadline, a spend that is sent again is to be logged afresh. And a leader speaks for itself.
			if d.cameBefore(r, place.Deadline) && !d.owners[r.ID[0]].spends.open {
				r.toLeader.open = false
				d.notifyAll(r, place)
			}
			d.attend(r)
		}
	}
}
