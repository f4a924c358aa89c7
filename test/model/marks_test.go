package model

// marks is one shard's log, with the seats as its witness. The leader of each term writes and marks one entry.
// One or two replicas claim each term. Any replica may have been restored, so a candidate may
// have any log that there has ever been. A log is known by the term of its last entry.
type marks struct {
	generations
	terms, claimants uint8
}

const maxClaimants = 2

func newMarks(w world, terms, claimants, last uint8) *marks {
	if int(last+1)*int(terms)*int(maxClaimants*terms+1) > 64 {
		panic("the bounds need more than 64 statements")
	}
	m := &marks{generations{world: w, last: last}, terms, claimants}
	m.thrift = &thrift{could: m.could}
	for generation := range last + 1 {
		for term := uint8(1); term <= terms; term++ {
			m.thrift.weakest |= m.note(generation, term) | m.grant(generation, term, 0, term-1) | m.grant(generation, term, 1, term-1)
		}
	}
	return m
}

func (m *marks) could(p int, disk process) (all statements) {
	for generation := range m.last + 1 {
		for term := max(disk.promise, 1); term <= m.terms && m.open(p, disk, generation); term++ {
			all |= m.note(generation, term)
			for claimant := range m.claimants {
				if disk.mayPromise(term, 1<<claimant) {
					all |= m.grant(generation, term, claimant, term-1)
				}
			}
		}
	}
	return all
}

// leaders and logs are indexes in notes, less the term: a bit for each of its leaders, and the log with which it was won.
const leaders, logs = 0, 4

func (m *marks) note(generation, term uint8) statements {
	return 1 << ((m.counted(generation)*m.terms + term - 1) * (maxClaimants*m.terms + 1))
}

// grant says: this term is the claimant's, and my mark's term is at most this.
func (m *marks) grant(generation, term, claimant, mark uint8) statements {
	return m.note(generation, term) << (1 + claimant*m.terms + mark)
}

// start has the first term won. No term is lower, so its grants bind nobody.
func (m *marks) start() state {
	s := m.generations.start()
	s.notes[leaders+1] = 1
	return s
}

func (m *marks) next(s state, visit func(state, step)) {
	visit = m.thrifty(visit)
	m.rejoinSteps(s, visit)
	for generation := range m.last + 1 {
		for term := uint8(1); term <= m.terms; term++ {
			for p := range s.procs {
				if m.maySign(&s, p, generation) {
					m.answer(&s, p, generation, term, visit)
				}
			}
			m.elect(&s, generation, term, visit)
		}
	}
}

func (m *marks) answer(s *state, p int, generation, term uint8, visit func(state, step)) {
	seat, me := m.seatOf(p), s.procs[p]
	sign := func(tie, mark uint8, these statements, by step) {
		if s.adds(seat, these) {
			t := *s
			t.procs[p].raisePromise(term, tie)
			t.procs[p].era, t.procs[p].lock = max(me.era, generation), max(me.lock, mark)
			m.sign(&t, seat, these)
			visit(t, by)
		}
	}
	leader := s.notes[leaders+term]
	if leader != 0 && term >= me.promise && term < m.terms && !m.accepted(s, term) { // nobody could lose the last term's
		sign(leader, term, m.note(generation, term), did("seat %[1]d notes the mark of term %[2]d in generation %[3]d", seat, int(term), int(generation)))
	}
	for claimant := range m.claimants {
		if term == 1 || leader&(1<<claimant) != 0 || !me.mayPromise(term, 1<<claimant) {
			continue
		}
		var grants statements
		for mark := me.lock; mark < term; mark++ {
			grants |= m.grant(generation, term, claimant, mark)
		}
		sign(1<<claimant, 0, grants, did("seat %[1]d grants term %[2]d to replica %[4]c in generation %[3]d", seat, int(term), int(generation), 'A'+int(claimant)))
	}
}

// elect visits each way to win a term: five grants whose marks the candidate's log reaches.
func (m *marks) elect(s *state, generation, term uint8, visit func(state, step)) {
	for claimant := range m.claimants {
		for log := range term {
			exists := log == 0 || s.notes[leaders+log] != 0
			if exists && s.notes[leaders+term]&(1<<claimant) == 0 && s.holds(m.grant(generation, term, claimant, log)) {
				t := *s
				t.notes[leaders+term] |= 1 << claimant
				t.notes[logs+term] = log
				visit(t, did("replica %[1]c leads term %[2]d, with a log that ends in term %[3]d", 'A'+int(claimant), int(term), int(log)))
			}
		}
	}
}

func (m *marks) accepted(s *state, term uint8) bool {
	var notes statements
	for generation := range m.last + 1 {
		notes |= m.note(generation, term)
	}
	return s.holds(notes)
}

func (m *marks) broken(s state) string {
	for term := uint8(1); term <= m.terms; term++ {
		if s.notes[leaders+term] == 1<<maxClaimants-1 {
			return twoLeaders
		}
		for skipped := s.notes[logs+term] + 1; s.notes[leaders+term] != 0 && skipped < term; skipped++ {
			if m.accepted(&s, skipped) {
				return lostEntry
			}
		}
	}
	return ""
}
