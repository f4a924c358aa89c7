// Package dispatch takes a gateway's spends and lookups to the shards, and turns
// lost messages, changes of leader and dead shards into honest outcomes.
//
// When all goes well, a spend takes this way through a [Dispatcher]:
//
//	Submit, begin    enter it in the table, unless it joins another (join.go)
//	attend           decides what it needs next, now and after any silence (retry.go)
//	send, flush      batch it to its shard's leader (send.go, route.go, gather.go, pipe.go)
//	takeSpendAnswer  takes its acceptance, and then its proof (answers.go)
//	finish           hands the outcome to its [Sink]
//
// What each does depends on the request's state, and state.go has them all.
// Lookups go to any replica (readers.go), and a request about a spend in flight goes
// nowhere (join.go). None about an accepted spend is refused for overload (inquiry.go).
// If a shard is down, the seats complete its accepted spends' proofs (carry.go), and say which those are (trace.go).
// A proof that a state is unspent waits until five seats confirm that it is current (held.go, marks.go, package fresh).
// It routes by a [View] of the rounds and the nodes.
// Neither starts a goroutine or a timer: their [netview.Host] gives them time and carries
// their messages, so the simulation runs the code that a gateway does.
//
// The invariants:
//
//   - A request gets at most one accepted notice, then exactly one final answer,
//     unless its client has gone.
//   - A spend is refused only if the shard said of every try that it logged nothing.
//   - An accepted spend is never sent again. It is answered when its deadline round
//     is certified, if not before, even if its shard is down. Only a shard that has a leader
//     or is advancing, and has yet to apply the round with the outcome, is waited for.
//   - Only verified checkpoints are served, and only a certified cut routes.
package dispatch

import (
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

// Meter counts what a Dispatcher does.
type Meter interface {
	Resent()
	// Finished is told how long the request waited, less any wait for a round that its caller asked for.
	Finished(final Reply, lookup bool, waited time.Duration)
}

// Config configures a Dispatcher.
type Config struct {
	View   *View
	Meter  Meter
	Timing Timing
	// Number tells it from the gateway's others, and is below MaxDispatchers.
	Number uint32
	// Serial is drawn at random, so that answers owed to the gateway's previous run match nothing.
	Serial uint32
}

// Dispatcher owns pending requests. It is a state machine: the host calls one
// method at a time, and after each reads SweepDue to set its timer.
type Dispatcher struct {
	host   netview.Host
	view   *View
	meter  Meter
	timing Timing

	now       Instant      // when the present call began
	tip       *netview.Tip // the one that the routes follow
	inTouch   bool         // whether lookups could be confirmed when they last did
	hasSeats  bool         // whether enough seats were up to prove a spend, which takes no confirmation
	table     table
	claims    claims
	forgers   forgers
	routes    []*route
	owners    [proof.Subtrees]*route // by the first byte of an ID
	readers   map[uint32]*reader     // those of every route, by path
	paths     uint32                 // how many paths the pipes and readers have had
	traced    []trace                // that await their answers
	inquiries []inquiry              // that await their answers, oldest first

	polled map[uint32]*polled // by slot: see held.go
	polls  []pollShare        // that are not confirmed yet, oldest first
	// awaitingMarks has the tags of the confirmed lookups that are still held: see marks.go.
	awaitingMarks []uint64

	soonestRound uint64 // no request awaits an earlier one
	sweepFrom    int    // the slot at which the sweep goes on
	sweepDue     Instant
	listensUntil Instant // see justWoke

	// See gather.go.
	flushDue  Instant // when gathered spends, or a poll, are next to be sent
	nextBeat  Instant // of any shard that has lately had a spend
	busyUntil Instant
}

// Submission is an order, and where its replies go.
type Submission struct {
	Order
	To Sink
	// Refusal is set if the gateway has no room for it, unless it is about an accepted spend.
	Refusal *pb.Failure
}

// New returns a dispatcher with nothing pending.
func New(c Config) *Dispatcher {
	d := &Dispatcher{
		host: c.View.host, view: c.View, meter: c.Meter, timing: c.Timing,
		now:    c.View.host.Elapsed(),
		tip:    c.View.Chain.Tip(),
		table:  table{number: c.Number, serial: c.Serial, firsts: newIndex()},
		claims: newClaims(), readers: map[uint32]*reader{}, soonestRound: noRound,
		polled: map[uint32]*polled{},
	}
	d.sweepDue, d.flushDue, d.nextBeat, d.busyUntil = d.now+sweepEvery, never, never, d.now
	d.listensUntil = d.now
	// Until a cut is known, everything waits on a shard that has no replicas.
	nowhere := &route{leaderSeen: d.now}
	for i := range d.owners {
		d.owners[i] = nowhere
	}
	return d
}

// Submit takes new requests. Those of one call share messages to the shards.
// All requests about one state must go to the same dispatcher, to be joined.
func (d *Dispatcher) Submit(batch []Submission) {
	d.now = d.host.Elapsed()
	if len(batch) >= busyBatch {
		d.busyUntil = d.now + d.timing.BusyBatchWait
	}
	for i := range batch {
		if i%prefetchGroup == 0 {
			d.table.prefetchSubmissions(batch[i:])
		}
		r := d.table.add(&batch[i].Order, batch[i].To)
		if why := batch[i].Refusal; why != nil {
			d.shed(r, why)
		} else {
			d.begin(r)
		}
	}
	d.flush()
}

// TakeAnswers acts on those of a batch that are for this dispatcher.
func (d *Dispatcher) TakeAnswers(b Batch) {
	d.now = d.host.Elapsed()
	d.takeAnswers(b)
	d.flush()
}

// Reroute is called when the View has taken a message.
func (d *Dispatcher) Reroute() {
	d.now = d.host.Elapsed()
	d.reroute()
	d.flush()
}

// Sweep is called at SweepDue.
func (d *Dispatcher) Sweep() {
	d.now = d.host.Elapsed()
	if d.now >= d.sweepDue {
		d.sweep()
	}
	d.flush()
}

// SweepDue returns when Sweep is next to be called. Any other call may bring that forward.
func (d *Dispatcher) SweepDue() Instant { return min(d.sweepDue, d.flushDue) }

// Pending returns how many requests have no final answer.
func (d *Dispatcher) Pending() int { return len(d.table.sinks) - len(d.table.free) }

// finish gives a request its final answer, and so too those that have joined it.
func (d *Dispatcher) finish(r *request, final Reply, hold time.Duration) {
	if r.state.logged() {
		d.keepClaim(r, &final)
	}
	final.ID, final.Lookup, final.Accepted = r.ID, r.Lookup, r.place
	if r.place.onlyMarked && final.Proof == nil {
		final.Accepted = Acceptance{}
	}
	d.table.sinks[r.slot].Deliver(r.ClientTag, final, d.now, hold)
	d.meter.Finished(final, r.Lookup, d.now-r.Born-r.early)
	d.finishJoined(r, final)
	d.remove(r)
}

// remove ends a request that none has joined.
func (d *Dispatcher) remove(r *request) {
	if r.isFirst {
		d.table.removeFirst(r)
	}
	d.stopAsking(r)
	d.unenrol(r)
	d.table.remove(r)
}
