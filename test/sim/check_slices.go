package sim

import (
	"math/bits"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// offerLimit is how long a calm run may take from a step's last part to its offer,
// beyond the jobs in which a certifier checks the slice's other parts.
const offerLimit = 250 * time.Millisecond

// shardRound names a shard's slices for one round.
type shardRound struct {
	shard uint16
	round uint64
}

// excuse names a shard's part in one ballot's try at a round. It says nothing of a later try.
type excuse struct {
	shardRound
	ballot proof.Ballot
}

// offers follows each step of a calm run to the sequencer. One that never gets
// there breaks no promise, as its spends go in a later round, so no other check
// would miss it.
type offers struct {
	sent    map[wire.StepID]uint64 // the leaves of each slice so far, by its first step
	parts   map[wire.StepID]int    // likewise
	offered map[shardRound]uint64  // the most leaves
	skipped map[shardRound]bool    // its newest offer was final, and took nothing from the log
	newest  wire.Agenda

	madeUp  map[proof.Signature]bool // liars' attestations of nothing
	excused map[excuse]bool          // see noteQuery
}

func newOffers() offers {
	return offers{
		sent: map[wire.StepID]uint64{}, parts: map[wire.StepID]int{}, offered: map[shardRound]uint64{},
		skipped: map[shardRound]bool{}, madeUp: map[proof.Signature]bool{}, excused: map[excuse]bool{},
	}
}

func (o *offers) agenda(m *wire.Agenda) {
	if m.Compare(&o.newest) > 0 {
		o.newest = *m
	}
}

func (o *offers) offer(shard uint16, m *wire.Offer) {
	key := shardRound{shard, m.Round}
	o.offered[key] = max(o.offered[key], m.Added)
	o.skipped[key] = m.Final && m.Cut == m.Parent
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
	o.parts[slice]++
	if m.PartLast != m.Last {
		return
	}
	leaves, in := o.sent[slice], o.newest.Ballot
	quick := r.plan.latency.Max <= 5*time.Millisecond && r.plan.jobTime.Max <= 4*time.Millisecond
	limit := offerLimit
	if !quick { // each job is drawn twice: for its work, and for its return to the loop
		limit += time.Duration(o.parts[slice]-1) * 2 * r.plan.jobTime.Max
	}
	r.After(limit, func() {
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

// noteQuery excuses a shard from a step's round if it does all it can while the committee fails it:
// every certifier in working order has attested its step, fewer than five have
// in all, and a liar is among those that have not. That takes three faulty
// certifiers. If none lies, the sequencer can see that it has no quorum.
// The rounds that the leader skipped to give that step time share its fate.
func (r *run) noteQuery(from *life, step wire.StepID) {
	seats := from.attesters[step]
	owes := func(m *machine) bool { return !seats.Has(m.id.Index) }
	lazy := slices.ContainsFunc(r.certifiers(), func(m *machine) bool { return m.sound() && owes(m) })
	withheld := slices.ContainsFunc(r.certifiers(), func(m *machine) bool { return m.lie != honest && owes(m) })
	if lazy || !withheld || bits.OnesCount8(uint8(seats)) >= quorum {
		return
	}
	for back := range uint64(wire.MaxAhead + 1) {
		key := shardRound{from.m.id.Shard, step.Round - back}
		if back > 0 && !r.offers.skipped[key] {
			return
		}
		r.offers.excused[excuse{key, r.offers.newest.Ballot}] = true
	}
}

// noteClose excuses every shard from a round that closes while only liars could make up a
// quorum. They may vote for it and attest nothing, and it may be sealed before a leader asks them.
func (r *run) noteClose(in proof.Ballot, round uint64) {
	sound, liars := 0, false
	for _, m := range r.certifiers() {
		liars = liars || m.lie != honest
		if m.sound() {
			sound++
		}
	}
	r.rounds.shortHanded[ballot.Rank{Ballot: in, Round: round}] = sound < quorum
	if liars && sound < quorum {
		for _, shard := range r.Roster.Shards() {
			r.offers.excused[excuse{shardRound{shard, round}, in}] = true
		}
	}
}

// sound reports whether a certifier is honest, has caught up, and is under no fault.
func (m *machine) sound() bool { return m.lie == honest && m.ready() && m.troubles == 0 }
