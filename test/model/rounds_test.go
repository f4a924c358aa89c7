package model

import (
	"math/bits"
	"slices"
)

// rounds is the choice between two roots for one round, under a sequencer that lies, with no record.
type rounds struct {
	generations
	ballots []ballot
	rivals  []ballot // the same, as they are counted
	voting  voting
}

var roundPhrases = phrases{
	"seat %[1]d promises ballot %[2]d in generation %[3]d",
	"seat %[1]d prepares root %[4]c in ballot %[2]d of generation %[3]d",
	"seat %[1]d locks root %[4]c in ballot %[2]d of generation %[3]d",
}

func newRounds(w world, ballots ...ballot) *rounds {
	m := &rounds{generations: generations{world: w, keepsEarliest: true}, ballots: ballots}
	m.voting = voting{world: &m.world, values: 2}
	for _, b := range ballots {
		m.last, m.voting.numbers = max(m.last, b.era), max(m.voting.numbers, b.number)
		m.rivals = append(m.rivals, ballot{b.number, m.counted(b.era)})
	}
	m.thrift = &thrift{could: m.could, weakest: m.voting.weakest(m.rivals)}
	return m
}

func (m *rounds) could(p int, disk process) (all statements) {
	for i, b := range m.ballots {
		if m.open(p, disk, b.era) {
			all |= m.voting.could(disk, m.rivals[i])
		}
	}
	return all
}

// proposed is the index in notes of whether any root has had a vote. The roots are alike, so the first is A.
const proposed = 1

func (m *rounds) next(s state, visit func(state, step)) {
	visit = m.thrifty(visit)
	m.rejoinSteps(s, visit)
	noting := func(t state, by step) {
		if by.format == roundPhrases.prepare {
			t.notes[proposed] = 1
		}
		visit(t, by)
	}
	for i, b := range m.ballots {
		if m.calm && b != m.ballots[len(m.ballots)-1] {
			continue
		}
		roots := m.voting.proposable(&s, m.rivals[i], 1|s.notes[proposed]<<1, m.rivals)
		for p, voter := range s.procs {
			if m.maySign(&s, p, b.era) {
				voter.era = max(voter.era, b.era)
				m.voting.vote(&s, p, voter, m.rivals[i], b.era, roots, &roundPhrases, noting)
			}
		}
	}
}

func (m *rounds) broken(s state) string {
	if bits.OnesCount8(m.voting.locked(&s, m.rivals)) > 1 {
		return twoRoots
	}
	return ""
}

// roundsGoOn asks of every state of the rounds that, with the liars silent from
// then on, every newcomer can become intact and one more ballot certify the round.
type roundsGoOn struct {
	*rounds
	calm  *rounds
	known map[state]bool
}

func newRoundsGoOn(w world, ballots ...ballot) *roundsGoOn {
	m := &roundsGoOn{rounds: newRounds(w, ballots...), known: map[state]bool{}}
	w.calm = true
	m.calm = newRounds(w, append(slices.Clone(ballots), ballot{m.voting.numbers + 1, m.last})...)
	m.thrift, m.calm.thrift = nil, nil
	m.voting.numbers++ // both must number the statements alike
	return m
}

func (m *roundsGoOn) broken(s state) string {
	m.voting.quieten(&s, m.ballots, func(b ballot) bool {
		return slices.ContainsFunc(s.procs[:], func(p process) bool { return p.lock == b.number })
	})
	s.briefed = [seats]uint8{} // a newcomer asks again
	done := func(s state) bool {
		return m.voting.locked(&s, m.calm.rivals) != 0 && !slices.ContainsFunc(s.procs[seats:], func(p process) bool { return p.life == waiting })
	}
	if !reaches(m.calm, s, done, m.known) {
		return stuck
	}
	return ""
}
