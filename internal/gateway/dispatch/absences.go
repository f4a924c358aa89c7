package dispatch

import (
	"slices"
	"strings"
	"sync"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

// A shard that is down proves nothing. But before it accepts a spend, its leader sends a proof
// that the state is unspent, and the seats have the witnesses of the rounds since. At the deadline
// they carry that proof through them. It then shows the spend certified or expired, as any other would.
// They also do so for a client that comes back to poll, or with the same spend. If it comes to another
// gateway to confirm its expiry, they start from the proof that they gave the first.

const (
	maxAbsenceBytes = 64 << 20
	absenceRounds   = 16 // a deadline, and a client that comes back late
)

// absences keeps those proofs. It is safe for concurrent use.
type absences struct {
	mu sync.Mutex
	// A proof is spare once a request for its spend has ended, as its client may come back. Those give way to the awaited.
	awaited, spare absenceSet
}

type absence struct {
	proof   []byte         // the leader's, until a seat has carried it
	cameIn  uint64         // the newest round when the leader sent it
	askedIn uint64         // the last round to which the seats were asked to carry it
	carried *netview.Round // in which outcome has been verified, if a seat has sent one
	outcome []byte
}

func (a absence) size() int { return len(a.proof) + len(a.outcome) + 128 }

// latest returns the proof that came last.
func (a absence) latest() []byte {
	if a.proof == nil {
		return a.outcome
	}
	return a.proof
}

type absenceSet struct {
	byID  map[proof.Hash]absence
	bytes int
}

func newAbsenceSet() absenceSet { return absenceSet{byID: map[proof.Hash]absence{}} }

func (s *absenceSet) add(id proof.Hash, a absence) { s.byID[id], s.bytes = a, s.bytes+a.size() }

func (s *absenceSet) remove(id proof.Hash) (a absence, found bool) {
	if a, found = s.byID[id]; found {
		s.bytes -= a.size()
		delete(s.byID, id)
	}
	return a, found
}

func (as *absences) sets() [2]*absenceSet { return [...]*absenceSet{&as.awaited, &as.spare} }

func (as *absences) find(id proof.Hash) (a absence, found bool) {
	as.mu.Lock()
	defer as.mu.Unlock()
	if a, found = as.awaited.byID[id]; !found {
		a, found = as.spare.byID[id]
	}
	return a, found
}

// put keeps what the seats have carried: a leader sends a proof for each repeat of a spend, and a request asks them only once.
func (as *absences) put(id proof.Hash, a absence) {
	as.mu.Lock()
	defer as.mu.Unlock()
	for _, s := range as.sets() {
		if old, found := s.remove(id); found {
			a.carried, a.outcome = old.carried, old.outcome
		}
	}
	room := maxAbsenceBytes - as.awaited.bytes - a.size()
	if room < 0 {
		return
	}
	if as.spare.bytes > room {
		as.spare = newAbsenceSet()
	}
	a.proof = slices.Clone(a.proof)
	as.awaited.add(id, a)
}

// expect makes a record with no proof, in the hope that a seat has one. It reports false if room is short, and displaces nothing.
func (as *absences) expect(id proof.Hash, round uint64) bool {
	as.mu.Lock()
	defer as.mu.Unlock()
	_, awaited := as.awaited.byID[id]
	_, spare := as.spare.byID[id]
	if awaited || spare || as.awaited.bytes+as.spare.bytes > maxAbsenceBytes/2 {
		return false
	}
	as.spare.add(id, absence{cameIn: round})
	return true
}

// update changes a proof's record, if there is one.
func (as *absences) update(id proof.Hash, change func(*absence)) {
	as.mu.Lock()
	defer as.mu.Unlock()
	for _, s := range as.sets() {
		if a, found := s.remove(id); found {
			change(&a)
			s.add(id, a)
		}
	}
}

func (as *absences) makeSpare(id proof.Hash) {
	as.mu.Lock()
	defer as.mu.Unlock()
	if a, found := as.awaited.remove(id); found {
		as.spare.add(id, a)
	}
}

// forgetOld drops the proofs that the seats can no longer carry.
func (as *absences) forgetOld(round uint64) {
	as.mu.Lock()
	defer as.mu.Unlock()
	for _, s := range as.sets() {
		for id, a := range s.byID {
			if a.cameIn+absenceRounds < round {
				s.remove(id)
			}
		}
	}
}

func (v *View) takeAbsences(m *wire.Absences) {
	round := v.Chain.Tip().Newest.Round()
	for id, stateProof := range wire.StateProofs(m.Data) {
		v.absences.put(id, absence{proof: stateProof, cameIn: round})
	}
}

// takeCarried keeps the proofs that verify, so a seat that lies displaces none.
func (v *View) takeCarried(m *wire.Carried) {
	evidence := v.Chain.Kept(m.Round)
	if evidence == nil {
		return
	}
	for id, stateProof := range wire.StateProofs(m.Data) {
		a, wanted := v.absences.find(id)
		if !wanted || a.carried != nil && a.carried.Round() >= m.Round {
			continue
		}
		if _, err := evidence.State(id, stateProof, proof.Freshness{MaxAge: proof.AnyAge}); err == nil {
			v.absences.update(id, func(a *absence) { a.proof, a.outcome, a.carried = nil, slices.Clone(stateProof), evidence })
		}
	}
}

// carry is for a decided spend whose shard has sent no proof. It ends it, and reports so, if a seat
// has carried its proof that far. Otherwise it asks them to: once, but a late retry in each round until its deadline.
func (d *Dispatcher) carry(r *request, rt *route) (ended bool) {
	a, found := d.view.absences.find(r.ID)
	switch {
	case !found:
	case a.carried != nil && a.carried.Round() >= r.decidedIn:
		d.takeProbeAnswer(r, wire.Answer{Kind: wire.Proof, Body: a.outcome}, a.carried)
		if d.table.sinks[r.slot] == nil {
			return true
		}
		fallthrough
	default:
		again := r.state == lateRetry && a.askedIn < d.tip.CutRound() && d.tip.CutRound() <= r.place.Deadline
		if r.carriedAt == 0 || again {
			r.carriedAt = d.now
			d.askSeats(r.ID, a, rt)
		}
	}
	if d.waitsForSeats(r) {
		d.table.due[r.slot] = d.now + sweepEvery
	}
	return false
}

// carryForLookup is for a lookup whose shard is stranded. It reports whether the seats have answered it,
// or may yet and there is no replica to ask meanwhile.
func (d *Dispatcher) carryForLookup(r *request, rt *route) bool {
	a, found := d.view.absences.find(r.ID)
	switch {
	case found:
	case r.askedRound == 0 || !d.leaderless(rt) || d.now-rt.leaderSeen > d.timing.AcceptedLife:
		return false // it does not confirm the expiry of another gateway's spend
	case !rt.lookups.open && d.now-r.Born < sweepEvery: // so that such lookups share their messages to the seats
		d.table.due[r.slot] = r.Born + sweepEvery
		return true
	case d.now-r.Born < sweepEvery || !d.view.absences.expect(r.ID, d.tip.CutRound()):
		return false
	}
	if r.carriedAt == 0 {
		r.carriedAt, r.MinRound = d.now, max(r.MinRound, d.tip.Newest.Round())
	}
	if a.carried != nil && a.carried.Round() >= max(r.MinRound, r.minCarried) {
		d.finishLookup(r, Reply{Outcome: pb.Outcome_OUTCOME_PROOF, Evidence: a.carried, Proof: a.outcome})
		return true
	}
	d.askSeats(r.ID, a, rt)
	d.table.due[r.slot] = d.now + sweepEvery
	return !rt.lookups.open && d.waitsForSeats(r)
}

// askSeats has a proof carried to the newest round, unless that has been asked.
func (d *Dispatcher) askSeats(id proof.Hash, a absence, rt *route) {
	round := d.tip.CutRound()
	if a.askedIn == round {
		return
	}
	d.view.absences.update(id, func(a *absence) { a.askedIn = round })
	rt.toCarry = wire.AppendStateProof(rt.toCarry, id, a.latest())
	if len(rt.toCarry) >= wire.MaxCarryBytes {
		d.flushCarry(rt)
	}
}

func (d *Dispatcher) waitsForSeats(r *request) bool {
	return r.carriedAt != 0 && d.now-r.carriedAt < expiryWait
}

// flushCarry asks every seat, as any may lie or have missed a step.
func (d *Dispatcher) flushCarry(rt *route) {
	if len(rt.toCarry) == 0 {
		return
	}
	seats := d.view.Nodes.Live(func(r *netview.Report) bool {
		return r.Node.Role == roster.Certifier || r.Node.Role == roster.Checker && slices.Contains(r.Shards, rt.shard)
	})
	slices.SortFunc(seats, func(a, b netview.Report) int { return strings.Compare(a.Node.Name, b.Node.Name) })
	for _, seat := range seats {
		d.host.Send(seat.Node.Name, &wire.Carry{Round: d.tip.CutRound(), Roots: d.tip.Roots, Bulk: wire.Bulk{Data: rt.toCarry}})
	}
	rt.toCarry = nil
}
