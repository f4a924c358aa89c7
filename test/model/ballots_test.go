package model

// A ballot belongs to one era: a generation of the rounds, or the height that a new entry follows.
type ballot struct{ number, era uint8 }

// every lists each number in each era, as a proposer that lies may open them all.
func every(numbers, eras uint8) (all []ballot) {
	for era := range eras {
		for number := range numbers {
			all = append(all, ballot{number + 1, era})
		}
	}
	return all
}

// voting has the phases of package ballot, for a choice of one value. Rounds and the chain both use it.
// The proposer may lie: it sends anything for which the signatures exist.
type voting struct {
	*world
	numbers, values uint8
}

func (v voting) bit(b ballot, offset uint8) statements {
	at := (int(b.era)*int(v.numbers)+int(b.number)-1)*int(v.numbers+2*v.values) + int(offset)
	if at >= 64 {
		panic("the bounds need more than 64 statements")
	}
	return 1 << at
}

// status says: I promise b, and my lock's number is at most this.
func (v voting) status(b ballot, lock uint8) statements   { return v.bit(b, lock) }
func (v voting) prepare(b ballot, value uint8) statements { return v.bit(b, v.numbers+value) }
func (v voting) lock(b ballot, value uint8) statements    { return v.bit(b, v.numbers+v.values+value) }

func (v voting) all(b ballot) statements { return v.lock(b, v.values-1)<<1 - v.status(b, 0) }

// could is all that a process with this disk may still sign in b.
func (v voting) could(disk process, b ballot) statements {
	switch {
	case !v.has(keepsPromise):
	case !disk.mayPromise(b.number, 1<<b.era):
		return 0
	case disk.promise == b.number && disk.prepared != 0 && v.has(preparesOnce):
		return v.all(b) &^ (v.lock(b, 0) - v.prepare(b, 0))
	}
	return v.all(b)
}

func (v voting) weakest(ballots []ballot) (all statements) {
	for _, b := range ballots {
		all |= v.all(b) &^ (v.status(b, b.number-1) - 1)
	}
	return all
}

// justified reports whether five statuses allow a value in b. rivals are the ballots of the same choice.
func (v voting) justified(s *state, b ballot, value uint8, rivals []ballot) bool {
	if s.holds(v.status(b, 0)) || !v.has(heedsLocks) {
		return true
	}
	for _, base := range rivals {
		if base.number < b.number && s.holds(v.prepare(base, value)) && s.holds(v.status(b, base.number)) {
			return true
		}
	}
	return false
}

// locked has a bit for each value that five seats have locked in one of these ballots.
func (v voting) locked(s *state, ballots []ballot) (values uint8) {
	for _, b := range ballots {
		values |= uint8(s.quorums/v.lock(b, 0)) & (1<<v.values - 1)
	}
	return values
}

// proposable has a bit for each of the valid values that may be prepared in b. An honest proposer sends only one.
func (v voting) proposable(s *state, b ballot, valid uint8, rivals []ballot) (values uint8) {
	for value := range v.values {
		if valid&(1<<value) == 0 || !v.justified(s, b, value, rivals) {
			continue
		}
		if v.calm && s.holds(v.prepare(b, value)) {
			return 1 << value
		}
		values |= 1 << value
	}
	if v.calm {
		return values & -values
	}
	return values
}

// phrases are a model's words for a status, a prepare vote and a lock vote.
// Their arguments are the seat, the ballot's number, the era and the value.
type phrases struct{ status, prepare, lock string }

// vote visits all that process p can sign in b. voter is that process once it has installed era.
func (v voting) vote(s *state, p int, voter process, b ballot, era, proposable uint8, say *phrases, visit func(state, step)) {
	if !voter.mayPromise(b.number, 1<<b.era) && v.has(keepsPromise) {
		return
	}
	voter.raisePromise(b.number, 1<<b.era)
	seat := v.seatOf(p)
	sign := func(after process, these statements, phrase string, value uint8) {
		if s.adds(seat, these) {
			t := *s
			t.procs[p] = after
			v.sign(&t, seat, these)
			visit(t, did(phrase, seat, int(b.number), int(era), 'A'+int(value)))
		}
	}
	var status statements
	for lock := voter.lock; lock < b.number && v.has(heedsLocks); lock++ {
		status |= v.status(b, lock)
	}
	sign(voter, status, say.status, 0)
	for value := range v.values {
		if s.holds(v.prepare(b, value)) {
			after := voter
			after.lock = max(voter.lock, b.number)
			sign(after, v.lock(b, value), say.lock, value)
		} else if proposable&(1<<value) != 0 && (voter.prepared == 0 || !v.has(preparesOnce)) {
			after := voter
			after.prepared = 1
			sign(after, v.prepare(b, value), say.prepare, value)
		}
	}
}

// quieten drops from s all that only liars or lost processes may have: signatures that
// are short of a quorum, and the quorums of these ballots that no running process has locked.
func (v voting) quieten(s *state, ballots []ballot, kept func(ballot) bool) {
	s.signed = [seats]statements{}
	for _, b := range ballots {
		all := v.all(b)
		if kept(b) {
			all &^= v.lock(b, 0) - v.prepare(b, 0)
		}
		s.quorums &^= all
	}
}
