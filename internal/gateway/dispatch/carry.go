package dispatch

import (
	"slices"
	"strings"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/absence"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

// While a shard is down, the seats carry its last proofs through the later rounds: see package absence.

// carry is for a decided spend whose shard has sent no proof. It ends it, and reports so, if a seat
// has carried its proof that far. Otherwise it asks them to: once, but a late retry in each round until its deadline.
func (d *Dispatcher) carry(r *request, rt *route) (ended bool) {
	a, found := d.view.absences.Find(r.ID)
	switch {
	case !found:
	case a.Carried != nil && a.Carried.Round() >= r.decidedIn:
		d.takeProbeAnswer(r, wire.Answer{Kind: wire.Proof, Body: a.Outcome}, a.Carried)
		if d.table.sinks[r.slot] == nil {
			return true
		}
		fallthrough
	default:
		again := r.state == lateRetry && a.AskedIn < d.tip.CutRound() && d.tip.CutRound() <= r.place.Deadline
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

// carryForLookup is for a lookup whose shard is down. It reports whether the seats have answered it, or may yet.
func (d *Dispatcher) carryForLookup(r *request, rt *route) bool {
	a, found := d.view.absences.Find(r.ID)
	if !found {
		return false
	}
	if r.carriedAt == 0 {
		r.carriedAt, r.MinRound = d.now, max(r.MinRound, d.tip.Newest.Round())
	}
	if a.Carried != nil && a.Carried.Round() >= r.MinRound {
		proved := Reply{Outcome: pb.Outcome_OUTCOME_PROOF, Evidence: a.Carried, Proof: a.Outcome}
		proved.Pending = r.state == polling && !showsSpent(r.ID, proved)
		d.finishLookup(r, proved)
		return true
	}
	d.askSeats(r.ID, a, rt)
	d.table.due[r.slot] = d.now + sweepEvery
	return d.waitsForSeats(r)
}

// askSeats has a proof carried to the newest round, unless that has been asked.
func (d *Dispatcher) askSeats(id proof.Hash, a absence.Record, rt *route) {
	round := d.tip.CutRound()
	if a.AskedIn == round {
		return
	}
	d.view.absences.NoteAsked(id, round)
	rt.toCarry = wire.AppendStateProof(rt.toCarry, id, a.Latest())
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
