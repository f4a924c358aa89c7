package sequencer

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// Only rosters say that a split is called off, and two liars, two seats that missed it and a restored one make five.
// So each endorsement names a roster that has every calling off, as far as any sequencer has known:
//
//   - A sequencer that lacks that roster seals no split, and passes the name on.
//   - A restored seat stays Unsure until it has that roster. So any five sure seats include an honest one that has it.
//   - If none of five sure seats has a later roster, the sequencer's own is enough. That also sheds a name that a thief made up.

// ahead returns the seats whose rosters may call off more than this one, other than those of a known edition.
func (s *Sequencer) ahead(known roster.Edition) (seats ballot.Seats) {
	for seat, edition := range s.attempt.editions {
		if edition != known && !s.env.Roster().Reaches(edition) {
			seats.Add(seat)
		}
	}
	return seats
}

// inheritEdition follows the choice of a base.
func (s *Sequencer) inheritEdition() {
	a := s.attempt
	if level := a.canvass.Answered &^ a.unsure &^ s.ahead(roster.Edition{}); !level.Quorum() {
		a.inherited = a.guide.Prepared.CancelEdition()
	}
}

// maySplit reports whether the roster has every calling off.
func (s *Sequencer) maySplit() bool { return s.env.Roster().Reaches(s.attempt.inherited) }

// endorse returns the Commit of p, which names the present holders and roster.
func (s *Sequencer) endorse(p *ballot.Prepared) *ballot.Commit {
	a := s.attempt
	says := ballot.Endorsement{Holders: a.holders, CancelEdition: a.inherited}
	if s.maySplit() {
		says.CancelEdition = s.env.Roster().CancelEdition()
	}
	return says.Sign(s.epoch, a.open, *p, s.env.Key)
}
