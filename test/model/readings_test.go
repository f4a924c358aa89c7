package model

// readings is the answers that rule something out. Five seats decide it: they lock a round, note a mark or suspend a
// shard. Only then is the question put, and a process that lacks the decision answers that there is none.
type readings struct {
	generations
	answers int // that satisfy the asker, with the liars'
}

// newLookups is a lookup's confirmation, and the seats' word on whether its state is pending.
func newLookups(w world) *readings { return newReadings(w, quorum) }

// newLeadersLease is a leader's certainty that its shard has not been given up. That takes four answers, and allows for one liar.
func newLeadersLease(w world) *readings {
	w.liars = 1
	return newReadings(w, quorum-1)
}

func newReadings(w world, answers int) *readings {
	return &readings{generations{world: w, last: w.newcomers[len(w.newcomers)-1].generation}, answers}
}

// decisions has the statement of each generation's.
const decisions statements = 0xff

func (m *readings) denial(generation uint8) statements {
	if !m.has(readsInOne) {
		generation = 0
	}
	return (decisions + 1) << generation
}

func (m *readings) next(s state, visit func(state, step)) {
	m.rejoinSteps(s, visit)
	for generation := range m.last + 1 {
		for p, me := range s.procs {
			if !m.maySign(&s, p, generation) {
				continue
			}
			t, seat := s, m.seatOf(p)
			t.procs[p].era = max(me.era, generation)
			switch {
			case !s.holds(decisions):
				t.procs[p].lock = 1
				m.sign(&t, seat, 1<<generation)
				visit(t, did("seat %[1]d agrees to the decision in generation %[2]d", seat, int(generation)))
			case me.lock == 0:
				t.signed[seat] |= m.denial(generation)
				visit(t, did("seat %[1]d denies it in generation %[2]d", seat, int(generation)))
			}
		}
	}
}

func (m *readings) broken(s state) string {
	for generation := range m.last + 1 {
		denials := m.liars
		for _, signed := range s.signed {
			if signed&m.denial(generation) != 0 {
				denials++
			}
		}
		if denials >= m.answers {
			return staleAnswer
		}
	}
	return ""
}
