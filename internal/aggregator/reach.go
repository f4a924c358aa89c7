package aggregator

import (
	"slices"

	"keelstone.example/keelstone/internal/wire"
)

const (
	// maxMissed is how many rounds in a row a leader may miss before it hands
	// over. The pipeline and a new leader's first slice need the rest of a deadline.
	maxMissed = 3
	// restRounds is how long it then keeps out of elections, in round lengths.
	restRounds = 5
)

// reach is how a leader finds out that it cannot get its slices into rounds,
// though it still has its followers and the certifiers' marks.
type reach struct {
	parent    uint64 // the log index that the newest request stands on
	waiting   bool   // marked spends lay past it
	overheard uint64 // the newest round whose request a follower got
	missed    int
}

// noteRequest runs for the first request of each round. Nothing stands on a
// split until it is applied, so the rounds that pass meanwhile are not missed.
func (a *leader) noteRequest(m *wire.SliceRequest) {
	c, entries := &a.reach, a.ledger.tail.entries
	parent, _ := m.Steps[len(m.Steps)-1].Cut.Of(a.r.shard)
	if c.waiting && parent.Index <= c.parent || a.lagging() {
		a.miss()
	} else {
		c.missed = 0
	}
	splitting := slices.ContainsFunc(entries, func(e *entry) bool { return e.split != nil && e.at.Index <= parent.Index })
	c.parent = parent.Index
	c.waiting = !splitting && slices.ContainsFunc(entries, func(e *entry) bool { return len(e.leaves) > 0 && e.at.Index > parent.Index })
}

// overhear notes a request that a follower got.
func (a *leader) overhear(round uint64) { a.reach.overheard = max(a.reach.overheard, round) }

// miss hands over in the end, if a follower hears the sequencer and so might do better.
func (a *leader) miss() {
	if a.reach.missed++; a.reach.missed >= maxMissed && a.reach.overheard >= a.ledger.round() {
		a.env.Log.Warn("rounds keep leaving this shard out; handing over", "round", a.reach.overheard)
		a.r.restUntil = a.env.Elapsed() + restRounds*a.env.Network.RoundLength
		a.r.log.Handover()
	}
}

// lagging reports whether the leader is behind the certified rounds. A deadline
// counts from the applied round, so much of it would be gone already.
func (a *leader) lagging() bool { return a.ledger.round()+maxLag < a.r.rounds.heardOf }

// eligible reports whether a replica whose tree is loaded should stand for election.
func (r *Replica) eligible() bool {
	return !r.repair.leaving && !r.rounds.blocked() && r.env.Elapsed() >= r.restUntil
}
