package model

// These two models are of a network that has become timely, in which two liars do their worst to keep rounds
// and the chain from moving. They have a clock, whose tick is a message's delay. The honest seats act as one.
const (
	roundTicks  = 8  // open, prepare, lock and commit, each there and back
	entryTicks  = 4  // the same in the chain, where seats tell each other
	turnTicks   = 6  // a ballot of the chain times out
	refillTicks = 24 // a seat earns another admission
	burst       = 3
	// patience is the longest wait that passes. Without a rule the wait is endless, so any will do.
	patience = 100
)

// pace lets the liars begin a generation at any tick that the rule allows. Each ends the ballot of the rounds.
type pace struct{ world }

type paceState struct {
	owed             [2]int // the ticks until each liar has its whole burst again
	ballotAge, since int    // since the last round
}

func (m *pace) start() paceState { return paceState{} }

func (m *pace) canonical(s paceState) paceState {
	s.owed = [2]int{min(s.owed[0], s.owed[1]), max(s.owed[0], s.owed[1])}
	return s
}

func (m *pace) next(s paceState, visit func(paceState, step)) {
	for liar, owed := range s.owed {
		if owed <= (burst-1)*refillTicks {
			t := s
			t.ballotAge = 0
			if m.has(paced) {
				t.owed[liar] += refillTicks
			}
			visit(t.ticked(), did("liar %[1]d gets a generation", liar))
		}
	}
	visit(s.ticked(), did("a tick passes"))
}

func (s paceState) ticked() paceState {
	s.owed = [2]int{max(s.owed[0]-1, 0), max(s.owed[1]-1, 0)}
	s.ballotAge, s.since = s.ballotAge+1, s.since+1
	if s.ballotAge == roundTicks {
		s.ballotAge, s.since = 0, 0
	}
	return s
}

func (m *pace) broken(s paceState) string {
	if s.since > patience {
		return noRound
	}
	return ""
}

// turns has the honest seats always want a change, and the liars always have another, as with a thief's rosters.
// Seat 0 lies. Turns go round, so it makes no difference which.
type turns struct{ world }

type turnsState struct {
	liar           int // the other, or 0 until it is chosen
	first, turn    int // the seats that lead this height's first ballot, and the present one
	turnAge, since int // since the last honest change
}

func (m *turns) start() turnsState                 { return turnsState{} }
func (m *turns) canonical(s turnsState) turnsState { return s }

func (m *turns) next(s turnsState, visit func(turnsState, step)) {
	if s.liar == 0 {
		for liar := 1; liar < seats; liar++ {
			visit(turnsState{liar: liar}, did("seats 0 and %[1]d lie", liar))
		}
		return
	}
	s.turnAge, s.since = s.turnAge+1, s.since+1
	lying, decided := s.turn == 0 || s.turn == s.liar, s
	if m.has(firstTurnRotates) {
		decided.first = (s.first + 1) % seats
	}
	decided.turn, decided.turnAge = decided.first, 0
	if lying && s.turnAge >= entryTicks {
		visit(decided, did("seat %[1]d gets the liars' change chosen", s.turn))
	}
	switch t := s; {
	case !lying && s.turnAge >= entryTicks:
		decided.since = 0
		visit(decided, did("seat %[1]d gets the honest change chosen", s.turn))
	case s.turnAge >= turnTicks:
		t.turn, t.turnAge = (s.turn+1)%seats, 0
		visit(t, did("the turn of seat %[1]d times out", s.turn))
	default:
		visit(t, did("a tick passes"))
	}
	if !m.has(takesTurns) {
		s.turn, s.turnAge = 0, 0
		visit(s, did("seat 0 opens a higher ballot"))
	}
}

func (m *turns) broken(s turnsState) string {
	if s.since > patience {
		return noChange
	}
	return ""
}
