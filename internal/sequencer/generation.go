package sequencer

import (
	"time"

	"keelstone.example/keelstone/internal/consensus/ballot"
)

// When a seat changes hands, the others sign nothing more in the ballots of earlier generations. The sequencer
// then opens its next ballot at once. That is no failure, and the shards are not told: their offers and
// the sealed headers rest on attestations, which are facts. Only the votes are asked for again.

// watchEvery is how soon a round that waits for votes notices a new generation. Nothing else need wake the sequencer meanwhile.
const watchEvery = 5 * time.Millisecond

// voting returns the epoch, in the generation of the present ballot.
func (s *Sequencer) voting() ballot.Epoch { return s.epoch.In(s.attempt.open.Generation) }

// followGeneration takes the generation from the node's own entry, and never from a seat, which may lie.
func (s *Sequencer) followGeneration() {
	a := s.attempt
	if a == nil || a.open.Owner == "" || a.open.Generation == s.env.Entry().Generation() { // it has no ballot while it records a handover
		return
	}
	if a.base == nil {
		a = a.interrupted
	}
	s.openAfter(a)
}

func (s *Sequencer) watchGeneration(r *sealedRound) {
	s.after(watchEvery, func() {
		if s.findSealed(r.round()) == r {
			s.watchGeneration(r)
			s.followGeneration()
		}
	})
}

// carryOn takes up the rounds of an interrupted attempt, if a has chosen the base that they stand on.
func (s *Sequencer) carryOn(a *attempt) {
	old := a.interrupted
	if a.interrupted = nil; old == nil || s.attempt != a {
		return
	}
	base := old.base.Block.Header
	if s.top().Header != base {
		s.due = true
		return
	}
	a.agenda, a.offers, a.halves, a.sealedAny = old.agenda, old.offers, old.halves, old.sealedAny
	s.due = s.due || old.gather != nil
	for _, r := range old.sealed {
		if r.round() > base.Round && s.attempt == a {
			s.launch(&sealedRound{parent: r.parent, block: r.block, next: r.next, evidence: r.evidence, moves: r.moves, closed: s.env.Elapsed(), release: r.release})
		}
	}
}
