package sim

import (
	"math/bits"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// offerLimit is how long a calm run may take from a step's last part to its offer.
const offerLimit = 250 * time.Millisecond

// shardRound names a shard's slices for one round.
type shardRound struct {
	shard uint16
	round uint64
}

// offers follows each step of a calm run to the sequencer. One that never gets
// there breaks no promise, as its spends go in a later round, so no other check
// would miss it.
type offers struct {
	sent    map[wire.StepID]uint64 // the leaves of each slice so far, by its first step
	offered map[shardRound]uint64  // the most leaves
	newest  wire.Agenda

	madeUp  map[proof.Signature]bool // liars' attestations of nothing
	excused map[shardRound]bool      // see noteQuery
}

func (o *offers) agenda(m *wire.Agenda) {
	if m.Compare(&o.newest) > 0 {
		o.newest = *m
	}
}

func (o *offers) offer(shard uint16, m *wire.Offer) {
	key := shardRound{shard, m.Round}
	o.offered[key] = max(o.offered[key], m.Added)
}

// checkStep requires a step to be offered, unless its ballot ends first. On
// a slow network its round may be sealed first too.
func (r *run) checkStep(from *machine, to string, m *wire.SlicePart) {
	o, slice := &r.offers, m.StepID
	if r.plan.mode != calm || to != r.certifiers()[0].Name {
		return
	}
	slice.Step = 0
	o.sent[slice] += uint64(len(m.Refs) / wire.RefSize)
	if m.PartLast != m.Last {
		return
	}
	leaves, in := o.sent[slice], o.newest.Ballot
	quick := r.plan.latency.Max <= 5*time.Millisecond && r.plan.jobTime.Max <= 4*time.Millisecond
	r.After(offerLimit, func() {
		switch {
		case o.offered[shardRound{from.id.Shard, m.Round}] >= leaves:
			r.saw("calm-steps-offered")
		case o.newest.Ballot == in && (quick || o.newest.Round() <= m.Round) && r.leader(from.id.Shard) == from:
			r.failf("step-not-offered", "with no fault, %s has not offered step %d of round %d", from, m.Step, m.Round)
		}
	})
}

// attesters is the seats whose attestations of each step have reached a leader.
type attesters map[wire.StepID]ballot.Seats

// note counts any but one that is plainly garbled or made up.
func (a attesters) note(seat int, m *wire.Attestation, madeUp map[proof.Signature]bool) {
	if m.Signature != (proof.Signature{}) && !madeUp[m.Signature] {
		a[m.StepID] |= 1 << seat
	}
}

// noteQuery excuses a shard from one round if it does all it can while the committee fails it:
// every certifier in working order has attested its step, fewer than five have
// in all, and a liar is among those that have not. That takes three faulty
// certifiers. If none lies, the sequencer can see that it has no quorum.
func (r *run) noteQuery(from *life, step wire.StepID) {
	seats := from.attesters[step]
	owes := func(m *machine) bool { return !seats.Has(m.id.Index) }
	lazy := slices.ContainsFunc(r.certifiers(), func(m *machine) bool { return m.sound() && owes(m) })
	withheld := slices.ContainsFunc(r.certifiers(), func(m *machine) bool { return m.lie != honest && owes(m) })
	if !lazy && withheld && bits.OnesCount8(uint8(seats)) < quorum {
		r.offers.excused[shardRound{from.m.id.Shard, step.Round}] = true
	}
}

// sound reports whether a certifier is honest, running, and under no fault.
func (m *machine) sound() bool { return m.lie == honest && m.Up() && m.troubles == 0 }
