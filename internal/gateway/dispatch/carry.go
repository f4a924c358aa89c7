package dispatch

import (
	"slices"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/branch"
	"keelstone.example/keelstone/proof"
)

// A shard that is down proves nothing. But the seats have the witnesses of its last rounds, which prove each spend
// that those certified. For any other, its leader sent a proof that the state is unspent, which the seats carry
// through those witnesses. They are asked as soon as the shard stops, while they still have them.
// Five seats checked each round, but perhaps none checked them all. A proof is then carried from round to round, by different seats.
// The shard's subtrees then stay as they are, so the gateway itself brings the proofs up to the deadline (carried.go).

const (
	// In each round, this many of a route's proofs are asked of every seat, as any may lie or have missed a step.
	// The rest are shared out among the seats, and go to the next one every askNextAfter, until lastCallRounds before their deadline.
	askedOfAll     = 256
	askNextAfter   = time.Second
	lastCallRounds = 2
	// A seat's share is runs of this many subtrees, since it must read through a subtree's neighbours anyway.
	subtreesTogether = 8
)

// carries is what a route has yet to send to the seats.
type carries struct {
	toAll   []byte
	toOne   [proof.CommitteeSize][]byte
	partWay []partWay // to all
	// Unless one is urgent, they wait until a sweep's time after the last, to share their messages.
	urgent bool
	sentAt Instant
	// How many proofs have been asked for in the latest round to have any.
	count int
	round uint64
}

// partWay is the proofs that are wanted in a round before the newest.
type partWay struct {
	at   *summit
	data []byte
}

// stopped reports that a shard's replicas lack the newest round, and have applied none for longer than a slow one takes.
func (d *Dispatcher) stopped(rt *route) bool {
	wait := standstillWait
	if rt.catchingUp { // the seats have their hands full with its backlog
		wait *= 2
	}
	return d.tip.CutOf != nil && d.now-max(rt.currentAt, rt.advancedAt) > wait
}

// warnSeats tells the seats of a stopped shard, in each round for which it may owe outcomes.
func (d *Dispatcher) warnSeats(rt *route) {
	round := d.tip.CutRound()
	if d.table.number != 0 || d.view.Mirror || !d.stopped(rt) || round == rt.warnedIn || round > rt.ledIn+carriedRounds {
		return
	}
	rt.warnedIn = round
	for _, seat := range d.view.seatsOf(rt.shard) {
		d.host.Send(seat.Name, &wire.Stopped{Shard: rt.shard})
	}
}

// carry is for a logged spend whose shard sends no proof. It ends it, and reports so, if it is decided
// and a proof has been carried that far. Otherwise it sees that the proof is carried to the newest round.
func (d *Dispatcher) carry(r *request, rt *route, overdue bool) (ended bool) {
	at := d.view.carried.summitOf(d.tip)
	c, _ := d.view.carried.find(r.ID, at)
	due := r.askedSeatsIn == 0 || d.now >= r.askSeatsAt || overdue && !r.overdue || c.round() > r.askedFrom
	if r.overdue = overdue; overdue && r.carriedAt == 0 {
		r.carriedAt = d.now
	}
	if due && !c.reaches(d.tip.CutRound()) {
		var from branch.Branch
		if c, from = d.view.bestProof(r.ID, at); !c.reaches(d.tip.CutRound()) {
			if c.round() > r.askedFrom && r.carriedAt != 0 { // the seats have their time afresh for the rest of the way
				r.carriedAt = d.now
			}
			r.askedFrom = c.round()
			d.askForSpend(r, rt, from)
		}
	}
	if r.state != accepted && c.reaches(r.decidedIn) {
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
func (d *Dispatcher) askForSpend(r *request, rt *route, from branch.Branch) {
	round, root := d.tip.CutRound(), [8]byte(d.tip.Roots[r.ID[0]][:])
	lastCall := r.overdue || round+lastCallRounds >= r.place.Deadline
	if lastCall && (root != r.askedRoot || round > r.askedSeatsIn+lastCallRounds) {
		r.carriedAt, r.askedRoot = d.now, root
	}
	covered, _ := d.progress(r.place)
	rt.carries.urgent = true
	again := r.askedSeatsIn != 0
	d.askSeats(r, rt, from, !lastCall && (covered || from != nil)) // otherwise only three seats have a proof to start from
	if rt.carries.count <= askedOfAll || again && lastCall {
		d.askPartWay(r, rt, from)
	}
}

// askPartWay asks for a proof in each round before the newest that changed its subtree, in case no seat can carry it all the way.
func (d *Dispatcher) askPartWay(r *request, rt *route, from branch.Branch) {
	q, logged := &rt.carries, r.place.Deadline-min(r.place.Deadline, wire.DeadlineRounds)
	for _, at := range d.view.carried.between(r.ID[0], max(r.askedFrom, logged), d.view.carried.summitOf(d.tip)) {
		i := slices.IndexFunc(q.partWay, func(p partWay) bool { return p.at == at && len(p.data) < wire.MaxCarryBytes })
		if i < 0 {
			i, q.partWay = len(q.partWay), append(q.partWay, partWay{at: at})
		}
		q.partWay[i].data, q.urgent = wire.AppendBranch(q.partWay[i].data, r.ID, from), true
	}
}

// carryForLookup is for a lookup whose shard is stranded. It reports whether the seats have answered it,
// or may yet and there is no replica to ask meanwhile.
func (d *Dispatcher) carryForLookup(r *request, rt *route) bool {
	if d.tip.CutOf == nil || d.view.Mirror || d.tip.CutRound() > rt.ledIn+carriedRounds {
		return false
	}
	at := d.view.carried.summitOf(d.tip)
	c, from := d.view.bestProof(r.ID, at)
	if r.carriedAt == 0 {
		r.carriedAt, r.minCarried = d.now, max(r.minCarried, d.tip.Newest.Round())
	}
	if c.reaches(max(r.MinRound, r.minCarried)) {
		d.finishLookup(r, Reply{Outcome: pb.Outcome_OUTCOME_PROOF, Evidence: c.at.evidence, Proof: c.complete(r.ID)})
		return true
	}
	// Most lookups are of states that the seats know nothing of. Those do not wait: any proof is kept for their next try.
	_, accepted := d.acceptanceOf(r.ID)
	hopeful := accepted || from != nil || r.askedRound != 0
	if !c.reaches(d.tip.CutRound()) && r.askedSeatsIn != d.tip.CutRound() && (hopeful || !rt.lookups.open || d.stopped(rt)) {
		rt.carries.urgent = rt.carries.urgent || accepted || from != nil
		d.askSeats(r, rt, from, false)
	}
	d.table.due[r.slot] = d.now + sweepEvery
	return hopeful && !rt.lookups.open && d.waitsForSeats(r)
}

// askSeats has a state's proof carried to the newest round.
func (d *Dispatcher) askSeats(r *request, rt *route, from branch.Branch, mayShareOut bool) {
	q := &rt.carries
	if q.round != d.tip.CutRound() {
		q.round, q.count = d.tip.CutRound(), 0
	}
	batch := &q.toAll
	if q.count++; mayShareOut && q.count > askedOfAll {
		batch = &q.toOne[(int(r.ID[0])/subtreesTogether+int(r.seatsAsked))%len(q.toOne)]
	}
	r.askSeatsAt, r.askedSeatsIn, r.seatsAsked = d.now+askNextAfter, q.round, r.seatsAsked+1
	d.view.carried.put(r.ID, carriedProof{})
	if *batch = wire.AppendBranch(*batch, r.ID, from); len(*batch) >= wire.MaxCarryBytes {
		q.urgent = true
		d.flushCarries(rt)
	}
}

func (d *Dispatcher) flushCarries(rt *route) {
	q := &rt.carries
	if !q.urgent && (len(q.toAll) == 0 || q.sentAt != 0 && d.now-q.sentAt < sweepEvery) {
		return
	}
	at, nodes := d.view.carried.summitOf(d.tip), d.view.seatsOf(rt.shard)
	if len(q.toAll) > 0 {
		d.view.sendCarry(nodes, at, q.toAll)
	}
	for _, p := range q.partWay {
		d.view.sendCarry(nodes, p.at, p.data)
	}
	for seat, data := range q.toOne {
		if len(data) > 0 {
			d.view.sendCarry(slices.DeleteFunc(slices.Clone(nodes), func(n roster.Node) bool { return n.Seat() != seat }), at, data)
		}
	}
	*q = carries{sentAt: d.now, count: q.count, round: q.round}
}

// waitsForSeats reports whether the seats have only just been asked for an overdue proof, or are working through many.
func (d *Dispatcher) waitsForSeats(r *request) bool {
	return r.carriedAt != 0 && (d.now-r.carriedAt < expiryWait || d.now < Instant(d.view.carryingUntil.Load()))
}
