package dispatch

import (
	"slices"
	"strings"
	"sync"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// A shard that is down proves nothing. But before it accepts a spend, its leader sends a proof
// that the state is unspent, and the seats have the witnesses of the rounds since. At the deadline
// they carry that proof through them. It then shows the spend certified or expired, as any other would.

const (
	maxAbsenceBytes = 64 << 20
	absenceRounds   = 16 // a deadline, and a client that comes back late
)

// absences keeps those proofs until their spends have outcomes. It is safe for concurrent use.
type absences struct {
	mu    sync.Mutex
	byID  map[proof.Hash]absence
	bytes int
}

type absence struct {
	proof   []byte
	cameIn  uint64 // the newest round when the leader sent it
	carried *Round // in which it has been verified, if a seat has carried it
}

func (a absence) size() int { return len(a.proof) + 128 }

func (as *absences) find(id proof.Hash) (a absence, found bool) {
	as.mu.Lock()
	defer as.mu.Unlock()
	a, found = as.byID[id]
	return a, found
}

func (as *absences) put(id proof.Hash, a absence) {
	as.mu.Lock()
	defer as.mu.Unlock()
	as.remove(id)
	if a.carried != nil || as.bytes+a.size() <= maxAbsenceBytes {
		a.proof = slices.Clone(a.proof)
		as.byID[id], as.bytes = a, as.bytes+a.size()
	}
}

func (as *absences) forget(id proof.Hash) {
	as.mu.Lock()
	defer as.mu.Unlock()
	as.remove(id)
}

// remove needs mu.
func (as *absences) remove(id proof.Hash) {
	if a, found := as.byID[id]; found {
		as.bytes -= a.size()
		delete(as.byID, id)
	}
}

// forgetOld drops the proofs of spends whose clients have left.
func (as *absences) forgetOld(round uint64) {
	as.mu.Lock()
	defer as.mu.Unlock()
	for id, a := range as.byID {
		if a.cameIn+absenceRounds < round {
			as.remove(id)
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
			v.absences.put(id, absence{stateProof, a.cameIn, evidence})
		}
	}
}

// carry is for a spend whose deadline has passed. It ends it, and reports so, if a seat
// has carried its proof that far. Otherwise it asks them to, if it has not yet.
func (d *Dispatcher) carry(r *request, rt *route) (ended bool) {
	a, found := d.view.absences.find(r.ID)
	switch {
	case !found:
	case a.carried != nil && a.carried.Round() >= r.place.Deadline:
		d.takeProbeAnswer(r, wire.Answer{Kind: wire.Proof, Body: a.proof}, a.carried)
		return d.table.sinks[r.slot] == nil
	case r.carriedAt == 0:
		r.carriedAt, rt.toCarry = d.now, wire.AppendStateProof(rt.toCarry, r.ID, a.proof)
		if len(rt.toCarry) >= wire.MaxCarryBytes {
			d.flushCarry(rt)
		}
	}
	if d.waitsForSeats(r) {
		d.table.due[r.slot] = d.now + sweepEvery
	}
	return false
}

func (d *Dispatcher) waitsForSeats(r *request) bool {
	return r.carriedAt != 0 && d.now-r.carriedAt < expiryWait
}

// flushCarry asks every seat, as any may lie or have missed a step.
func (d *Dispatcher) flushCarry(rt *route) {
	if len(rt.toCarry) == 0 {
		return
	}
	seats := d.view.Nodes.Live(func(r *Report) bool {
		return r.Node.Role == roster.Certifier || r.Node.Role == roster.Checker && slices.Contains(r.Shards, rt.shard)
	})
	slices.SortFunc(seats, func(a, b Report) int { return strings.Compare(a.Node.Name, b.Node.Name) })
	for _, seat := range seats {
		d.host.Send(seat.Node.Name, &wire.Carry{Round: d.tip.CutRound(), Roots: d.tip.roots, Bulk: wire.Bulk{Data: rt.toCarry}})
	}
	rt.toCarry = nil
}
