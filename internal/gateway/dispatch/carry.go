package dispatch

import (
	"slices"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// A shard that is down proves nothing. But the seats have stored the witnesses of its last steps, certified or not,
// and those prove each spend that it accepted (package carry). They are asked as soon as the shard stops.
// An honest seat has each step, but perhaps none has them all. Each then takes a proof as far down the tree as it
// can, and the gateway passes that on to the others. The shard's subtrees stay as they are, so the gateway
// itself brings the proofs up to the deadline (carried.go).

const (
	// In each round, this many of a route's proofs are asked of every seat, as any may lie or lack a step.
	// The rest are shared out among the seats that answer those. A proof that does not come is asked for again
	// every askNextAfter: of another of those seats, and after sharedTries of all.
	askedOfAll   = 256
	askNextAfter = time.Second
	sharedTries  = 2
	// From lastCallRounds before its deadline, a proof is asked of all.
	lastCallRounds = 2
	// A seat's share is runs of this many subtrees, since it must read through a subtree's neighbours anyway.
	subtreesTogether = 8
)

// carries is what a route has yet to send to the seats.
type carries struct {
	// By seat, and then to all.
	questions [proof.CommitteeSize + 1]questions
	// Unless one is urgent, they wait until a sweep's time after the last, to share their messages.
	urgent bool
	sentAt Instant
	// How many proofs have been asked for in the latest round to have any, and when the present run of such rounds began.
	count   int
	round   uint64
	firstAt Instant
}

const toAll = proof.CommitteeSize

// stopped reports that a shard's replicas lack the newest round, and have applied none for longer than a slow one takes.
func (d *Dispatcher) stopped(rt *route) bool {
	wait := standstillWait
	if rt.catchingUp { // the seats have their hands full with its backlog
		wait *= 2
	}
	return d.tip.CutOf != nil && d.now-max(rt.currentAt, rt.advancedAt) > wait
}

// carry is for a logged spend whose shard sends no proof. It ends it, and reports so, if it is decided
// and a proof has been carried that far. Otherwise it sees that the proof is carried to the newest round.
func (d *Dispatcher) carry(r *request, rt *route, overdue bool) (ended bool) {
	c := d.view.carried.find(r.ID, d.view.carried.summitOf(d.tip))
	due := r.askedSeatsIn == 0 || d.now >= r.askSeatsAt || overdue && !r.overdue || r.askedSeatsIn < r.decidedIn
	if r.overdue = overdue; overdue && r.carriedAt == 0 {
		r.carriedAt = d.now
	}
	if c.progress() > int(r.askedFrom) && r.carriedAt != 0 { // the seats have their time afresh for the rest of the way
		r.carriedAt = d.now
	}
	if r.askedFrom = uint16(c.progress()); due && !c.reaches(d.tip.CutRound()) {
		d.askForSpend(r, rt)
	}
	if !r.state.awaitsRound() && c.reaches(r.decidedIn) {
		d.takeProbeAnswer(r, wire.Answer{Kind: wire.Proof, Body: c.complete(r.ID)}, c.at.evidence)
		if d.table.sinks[r.slot] == nil {
			return true
		}
	}
	if d.waitsForSeats(r) {
		d.table.due[r.slot] = d.now + sweepEvery
	}
	return false
}

// askForSpend is askSeats for a logged spend. Near its deadline, a new question gives the seats their time afresh.
func (d *Dispatcher) askForSpend(r *request, rt *route) {
	round, root := d.tip.CutRound(), [8]byte(d.tip.Roots[r.ID[0]][:])
	lastCall := r.overdue || round+lastCallRounds >= r.place.Deadline
	if lastCall && (root != r.askedRoot || round > r.askedSeatsIn+lastCallRounds) {
		r.carriedAt, r.askedRoot = d.now, root
	}
	if !lastCall && r.seatsAsked > 0 && d.now < Instant(d.view.carryingUntil.Load()) {
		return // a second copy would queue behind the first
	}
	rt.carries.urgent = true
	d.askSeats(r, rt, r.place.since(), !lastCall)
}

// since is wire.Carry's. It is zero unless the seats are sure to have the spend's step.
func (a Acceptance) since() uint64 {
	if a.Deadline == 0 || a.onlyMarked {
		return 0
	}
	return wire.LoggedIn(a.Deadline) + 1
}

// carryForLookup is for a lookup whose shard is stranded. It reports whether the seats have answered it,
// or may yet and there is no replica to ask meanwhile.
func (d *Dispatcher) carryForLookup(r *request, rt *route) bool {
	if d.tip.CutOf == nil || d.view.Mirror {
		return false
	}
	c := d.view.carried.find(r.ID, d.view.carried.summitOf(d.tip))
	if r.carriedAt == 0 {
		r.carriedAt, r.minCarried = d.now, max(r.minCarried, d.tip.Newest.Round())
	}
	if c.reaches(max(r.MinRound, r.minCarried)) {
		d.finishLookup(r, Reply{Outcome: pb.Outcome_OUTCOME_PROOF, Evidence: c.at.evidence, Proof: c.complete(r.ID)})
		return true
	}
	// Most lookups are of states that the seats know nothing of. Those do not wait: any proof is kept for their next try.
	place, logged := d.acceptanceOf(r.ID)
	known := logged || c.at != nil || c.partial != nil
	hopeful := known || r.askedRound != 0
	if !c.reaches(d.tip.CutRound()) && r.askedSeatsIn != d.tip.CutRound() && (hopeful || !rt.lookups.open || d.stopped(rt)) {
		rt.carries.urgent = rt.carries.urgent || known
		d.askSeats(r, rt, place.since(), false)
	}
	d.table.due[r.slot] = d.now + sweepEvery
	return hopeful && !rt.lookups.open && d.waitsForSeats(r)
}

// carryForRepeat is for a spend that was traced late. It reports whether the seats have proved
// its state spent, or may yet. No other proof counts, as the spend could be logged afresh.
func (d *Dispatcher) carryForRepeat(r *request, rt *route) bool {
	c := d.view.carried.find(r.ID, d.view.carried.summitOf(d.tip))
	if c.at != nil && d.finishIfSpent(r, c.complete(r.ID), c.at.evidence) {
		return true
	}
	if r.carriedAt == 0 {
		r.carriedAt, rt.carries.urgent = d.now, true
		d.askSeats(r, rt, 0, false)
	}
	if !rt.spends.open && d.waitsForSeats(r) {
		d.wakeBy(r, d.now+sweepEvery)
		return true
	}
	r.tracing, r.carriedAt, r.askedSeatsIn, r.seatsAsked = traced, 0, 0, 0 // it may yet be accepted
	return false
}

// askSeats has a state's proof carried to the newest round.
func (d *Dispatcher) askSeats(r *request, rt *route, since uint64, mayShareOut bool) {
	q, at := &rt.carries, d.view.carried.summitOf(d.tip)
	if q.round != d.tip.CutRound() {
		if q.round+1 < d.tip.CutRound() || q.count == 0 {
			q.firstAt = d.now
		}
		q.round, q.count = d.tip.CutRound(), 0
	}
	whom, tries := toAll, int(r.seatsAsked)
	r.askSeatsAt, r.askedSeatsIn, r.seatsAsked = d.now+askNextAfter, q.round, min(r.seatsAsked, sharedTries+1)+1
	if q.count++; mayShareOut && q.count > askedOfAll {
		switch helpers := d.view.carried.helpersOf(rt.shard); {
		case len(helpers) > 0 && tries <= sharedTries:
			whom = helpers[(int(r.ID[0])/subtreesTogether+tries)%len(helpers)]
		case tries == 0 && d.now-q.firstAt < askNextAfter: // the first answers will show which seats have the witnesses
			r.askSeatsAt, r.seatsAsked = d.now+(d.now-q.firstAt)/2, 0
			d.wakeBy(r, r.askSeatsAt)
			return
		}
	}
	if q.questions[whom].add(r.ID, d.view.want(r.ID, at, since), since) >= wire.MaxCarryBytes {
		q.urgent = true
		d.flushCarries(rt)
	}
}

func (d *Dispatcher) flushCarries(rt *route) {
	q := &rt.carries
	if !q.urgent && (q.questions[toAll].empty() || q.sentAt != 0 && d.now-q.sentAt < sweepEvery) {
		return
	}
	at, nodes := d.view.carried.summitOf(d.tip), d.view.seats()
	for whom, questions := range q.questions {
		asked := slices.DeleteFunc(slices.Clone(nodes), func(n roster.Node) bool { return whom != toAll && n.Seat() != whom })
		d.view.ask(asked, at, questions)
	}
	*q = carries{sentAt: d.now, count: q.count, round: q.round, firstAt: q.firstAt}
}

// waitsForSeats reports whether the seats have only just been asked for an overdue proof, or are working through many.
func (d *Dispatcher) waitsForSeats(r *request) bool {
	return r.carriedAt != 0 && (d.now-r.carriedAt < expiryWait || d.now < Instant(d.view.carryingUntil.Load()))
}
