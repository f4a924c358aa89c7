package aggregator

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/ballot"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

const (
	// maxMissed is how many rounds in a row a leader may miss before it hands
	// over. The pipeline and a new leader's first slice need the rest of a deadline.
	maxMissed = 3
	// restRounds is how long it then keeps out of elections, in round lengths.
	restRounds = 5
	// arrivalTime is ample for the first of the parts that are sent again to arrive.
	arrivalTime = 300 * time.Millisecond
)

// reach is how a leader finds out that it cannot get its slices into rounds,
// though it still has its followers and the certifiers' marks.
type reach struct {
	parent    uint64 // the log index that the newest request stands on
	waiting   bool   // marked spends lay past it
	overheard uint64 // the newest round whose request a follower got
	missed    int

	// Of the newest request's slice: when each certifier first asked for its
	// parts, and those that asked again after they were sent.
	neededAt  [proof.CommitteeSize]time.Duration
	unreached ballot.Seats
}

// noteRequest runs for the first request of each round. Nothing stands on a
// split until it is applied, so the rounds that pass meanwhile are not missed.
func (a *leader) noteRequest(m *wire.SliceRequest) {
	c, entries := &a.reach, a.ledger.tail.entries
	parent, _ := m.Steps[len(m.Steps)-1].Cut.Of(a.r.shard)
	if c.waiting && parent.Index <= c.parent && !a.swamped() || a.lagging() {
		a.miss()
	} else {
		c.missed = 0
	}
	splitting := slices.ContainsFunc(entries, func(e *entry) bool { return e.split != nil && e.at.Index <= parent.Index })
	c.parent, c.neededAt, c.unreached = parent.Index, [proof.CommitteeSize]time.Duration{}, 0
	c.waiting = !splitting && slices.ContainsFunc(entries, func(e *entry) bool { return len(e.leaves) > 0 && e.at.Index > parent.Index })
}

// swamped reports whether the leader has too much work, but is getting through
// it. A successor would have as much, and would have to learn its window again.
func (a *leader) swamped() bool {
	landed := a.window.lastLanding
	return a.shedding() && landed != 0 && a.env.Elapsed()-landed < maxMissed*a.env.Network.RoundLength
}

// overhear notes a request that a follower got.
func (a *leader) overhear(round uint64) { a.reach.overheard = max(a.reach.overheard, round) }

// noteNeed hands over within the round if so many certifiers get none of a
// slice that five cannot hold it. Two liars are too few for that. A swamped
// leader's parts are only queued behind others, so it stays.
func (a *leader) noteNeed(seat int, round uint64) {
	c, now := &a.reach, a.env.Elapsed()
	if a.request == nil || round != a.request.Round || a.owed || a.r.shard == 0 || a.swamped() {
		return
	}
	if c.neededAt[seat] = cmp.Or(c.neededAt[seat], now); now-c.neededAt[seat] >= arrivalTime {
		if c.unreached.Add(seat); c.unreached.Blocking() {
			a.giveWay("the certifiers do not get this replica's slices")
		}
	}
}

func (a *leader) miss() {
	if a.reach.missed++; a.reach.missed >= maxMissed {
		a.giveWay("rounds keep leaving this shard out")
	}
}

// giveWay hands over, if a follower hears the sequencer and so might do better.
func (a *leader) giveWay(why string) {
	if a.reach.overheard >= a.ledger.round() {
		a.env.Log.Warn(why+"; handing over", "round", a.reach.overheard)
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
