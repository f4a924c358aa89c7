package model

import (
	"math/bits"
	"slices"
)

// chain is the choice of entries, one height after another, among seats that the entries themselves admit.
type chain struct {
	world
	heights uint8
	changes []change // the values: A, B and so on
	// leaks says that newcomers have new keys, and that a retired key signs anything.
	leaks   bool
	ballots [][]ballot // by the height that they follow
	voting  voting
}

// A change is an operator's roster that replaces the first, or admits the newcomers whose bits it has.
type change struct{ roster, admits uint8 }

// Both rosters were signed as the first one's successor. One removes a replica's key.
const removal, rival = 1, 2

// An entry is what the chain says at one height.
type entry struct {
	roster  uint8
	holders [seats]uint8 // each seat's process
}

const maxHeights = 3

// asked is the index in notes, less the newcomer, of a bit for each incarnation that it has asked to replace.
const asked = 0

var chainPhrases = phrases{
	"seat %[1]d promises ballot %[2]d after entry %[3]d",
	"seat %[1]d prepares change %[4]c in ballot %[2]d after entry %[3]d",
	"seat %[1]d locks change %[4]c in ballot %[2]d after entry %[3]d",
}

func newChain(w world, heights, numbers uint8, changes ...change) *chain {
	m := &chain{world: w, heights: heights, changes: changes}
	m.voting = voting{&m.world, numbers, uint8(len(changes))}
	m.ballots = slices.Collect(slices.Chunk(every(numbers, heights), int(numbers)))
	if m.voting.lock(ballot{numbers, heights - 1}, m.voting.values-1) >= m.commit(heights-1, m.voting.values-1) {
		panic("the bounds need more than 64 statements")
	}
	m.thrift = &thrift{could: m.could, weakest: m.voting.weakest(every(numbers, heights))}
	return m
}

func (m *chain) could(_ int, disk process) (all statements) {
	for _, b := range slices.Concat(m.ballots[disk.era:]...) {
		all |= m.voting.could(disk.at(b.era), b)
	}
	return all
}

// leaking has no thrift, as a retired key signs what its seat no longer could.
func (m *chain) leaking() *chain {
	m.leaks, m.thrift = true, nil
	return m
}

func installed(height uint8) statements { return 1 << (64 - height) }

// commit says: five have locked this change after the entry at this height.
func (m *chain) commit(height, value uint8) statements {
	return installed(maxHeights) >> (1 + height*m.voting.values + value)
}

// commits reports whether commit votes are searched. They matter only if keys leak. Otherwise
// five locks are taken to choose an entry, which allows all that they would, and sooner.
func (m *chain) commits() bool { return m.leaks && m.has(commitsFirst) }

// chosen has a bit for each change that has been chosen after the entry at a height.
func (m *chain) chosen(s *state, height uint8) (values uint8) {
	if !m.commits() {
		return m.voting.locked(s, m.ballots[height])
	}
	for value := range m.voting.values {
		if s.holds(m.commit(height, value)) {
			values |= 1 << value
		}
	}
	return values
}

func (m *chain) commitSteps(s *state, height uint8, e entry, visit func(state, step)) {
	locked := m.voting.locked(s, m.ballots[height])
	for value := range m.voting.values {
		for p, voter := range s.procs {
			if locked&(1<<value) != 0 && m.votes(voter, p, height, e) && s.adds(m.seatOf(p), m.commit(height, value)) {
				t := *s
				t.procs[p] = voter.at(height)
				m.sign(&t, m.seatOf(p), m.commit(height, value))
				visit(t, did("seat %[1]d commits to change %[3]c after entry %[2]d", m.seatOf(p), int(height), 'A'+int(value)))
			}
		}
	}
}

// votes reports whether process p votes on what follows e, the entry at a height.
func (m *chain) votes(voter process, p int, height uint8, e entry) bool {
	return voter.era <= height && (voter.life == intact && m.lists(e, p) || voter.life == waiting && !m.has(votesIfListed))
}

// incarnation numbers a seat's processes, from 0 for the first.
func incarnation(p uint8) uint8 { return max(p+1, seats) - seats }

// entries returns those that have been chosen, from the first roster's on.
func (m *chain) entries(s *state, into *[maxHeights + 1]entry) []entry {
	e := entry{holders: [seats]uint8{0, 1, 2, 3, 4, 5, 6}}
	all := append(into[:0], e)
	for height := range m.heights {
		chosen := m.chosen(s, height)
		if chosen == 0 {
			break
		}
		c := m.changes[bits.TrailingZeros8(chosen)]
		if c.roster != 0 {
			e.roster = c.roster
		}
		for n, newcomer := range m.newcomers {
			if c.admits&(1<<n) != 0 {
				e.holders[newcomer.seat] = uint8(seats + n)
			}
		}
		all = append(all, e)
	}
	return all
}

// valid has a bit for each change that may follow e.
func (m *chain) valid(s *state, e entry) (changes uint8) {
	for i, c := range m.changes {
		ok := c.roster == 0 || e.roster == 0 || !m.has(namesItsRoster)
		for n, newcomer := range m.newcomers {
			if c.admits&(1<<n) != 0 {
				replaces := s.notes[asked+n]
				ok = ok && (replaces&(1<<incarnation(e.holders[newcomer.seat])) != 0 || replaces != 0 && !m.has(namesItsHolder))
			}
		}
		if ok {
			changes |= 1 << i
		}
	}
	return changes
}

func (m *chain) lists(e entry, p int) bool {
	holder := int(e.holders[m.seatOf(p)])
	return holder == p || p >= seats && !m.has(freshNumber) && holder == m.predecessor(p-seats)
}

func (m *chain) next(s state, visit func(state, step)) {
	visit = m.thrifty(visit)
	var room [maxHeights + 1]entry
	entries := m.entries(&s, &room)
	for n := range m.newcomers {
		m.newcomerSteps(&s, n, entries, visit)
	}
	for i, e := range entries {
		height := uint8(i)
		m.installSteps(&s, height, entries, visit)
		if height == m.heights || m.calm && i < len(entries)-1 {
			continue
		}
		if m.commits() {
			m.commitSteps(&s, height, e, visit)
		}
		valid := m.valid(&s, e)
		for _, b := range m.ballots[height] {
			if m.calm && b.number < m.voting.numbers {
				continue
			}
			proposable := m.voting.proposable(&s, b, valid, m.ballots[height])
			for p, voter := range s.procs {
				if m.votes(voter, p, height, e) {
					m.voting.vote(&s, p, voter.at(height), b, height, proposable, &chainPhrases, visit)
				}
			}
		}
	}
}

// at is the process once it has installed the entry at a height. Each height has ballots of its own.
func (p process) at(height uint8) process {
	if height > p.era {
		return process{life: p.life, era: height}
	}
	return p
}

func (m *chain) installSteps(s *state, height uint8, entries []entry, visit func(state, step)) {
	for p, me := range s.procs {
		if height == 0 || me.life != intact || me.era > height || !s.adds(m.seatOf(p), installed(height)) {
			continue
		}
		if m.lists(entries[height], p) || !m.has(installsIfListed) {
			t := *s
			t.procs[p] = me.at(height)
			m.sign(&t, m.seatOf(p), installed(height))
			visit(t, did("seat %[1]d installs entry %[2]d", m.seatOf(p), int(height)))
		}
	}
}

// newcomerSteps has a newcomer start, ask and join. Of its briefings, all that matters
// to the chain is that five other seats have installed an entry that lists it.
func (m *chain) newcomerSteps(s *state, n int, entries []entry, visit func(state, step)) {
	p, seat := seats+n, m.newcomers[n].seat
	if s.procs[p].life == unborn && !m.calm && s.procs[m.predecessor(n)].life != unborn {
		t := *s
		m.arrive(&t, n)
		visit(t, did("seat %[1]d starts again on empty or restored data", seat))
	}
	for i, e := range entries {
		height := uint8(i)
		m.leakStep(s, n, height, entries, visit)
		if s.procs[p].life != waiting {
			continue
		}
		t, replaces := *s, uint8(1)<<incarnation(e.holders[seat])
		switch {
		case m.lists(e, p) && (height == 0 || s.holds(installed(height)) || !m.has(installedPeers)):
			t.procs[p] = process{life: intact, era: height}
			visit(t, did("seat %[1]d rejoins at entry %[2]d", seat, i))
		case !m.lists(e, p) && s.notes[asked+n]&replaces == 0:
			t.notes[asked+n] |= replaces
			visit(t, did("seat %[1]d asks to replace its incarnation in entry %[2]d", seat, i))
		}
	}
}

// leakStep gives the liars the key that newcomer n replaced at a height, once that entry counts.
func (m *chain) leakStep(s *state, n int, height uint8, entries []entry, visit func(state, step)) {
	if !m.leaks || height == 0 || !s.holds(installed(height)) || !m.lists(entries[height], seats+n) || m.lists(entries[height-1], seats+n) {
		return
	}
	var all statements
	for _, ballots := range m.ballots[:height] {
		for _, b := range ballots {
			all |= m.voting.all(b)
			for value := range m.voting.values {
				all |= m.commit(b.era, value)
			}
		}
	}
	if seat := m.newcomers[n].seat; s.adds(seat, all) {
		t := *s
		m.sign(&t, seat, all)
		visit(t, did("the retired key of seat %[1]d signs everything", seat))
	}
}

func (m *chain) broken(s state) string {
	for height := range m.heights {
		if bits.OnesCount8(m.chosen(&s, height)) > 1 {
			return twoEntries
		}
	}
	var room [maxHeights + 1]entry
	entries := m.entries(&s, &room)
	for height := 1; height < len(entries); height++ {
		before, e := entries[height-1], entries[height]
		if before.roster != 0 && before.roster != e.roster {
			return twoRosters
		}
		for seat, holder := range e.holders {
			if !m.lingers && s.procs[holder].life == stopped && s.procs[before.holders[seat]].life == intact {
				return evicted
			}
		}
		if e.roster == removal && m.counts(&s, uint8(height)) && m.answering(&s, entries) >= m.needed() {
			return removedKey
		}
	}
	return ""
}

// counts reports whether nodes obey the entry at a height.
func (m *chain) counts(s *state, height uint8) bool {
	signers := 0
	for _, signed := range s.signed {
		if signed&installed(height) != 0 {
			signers++
		}
	}
	return s.holds(installed(height)) || !m.has(fiveInstall) && signers >= m.needed()-1
}

// answering counts the honest seats that would now answer the removed key, in the generation that has most.
func (m *chain) answering(s *state, entries []entry) (most int) {
	for _, generation := range entries {
		var answer uint8
		for p, me := range s.procs {
			its := entries[me.era]
			if me.life == intact && its.roster != removal && (its.holders == generation.holders || !m.has(oneGeneration)) {
				answer |= 1 << m.seatOf(p)
			}
		}
		most = max(most, bits.OnesCount8(answer))
	}
	return most
}

// rejoinsFinish asks of every state of the chain that, with the liars silent from then on, every
// newcomer can become intact, with one more ballot at each height, and one more height.
type rejoinsFinish struct {
	*chain
	calm  *chain
	known map[state]bool
}

func newRejoinsFinish(w world, heights, numbers uint8, changes ...change) *rejoinsFinish {
	m := &rejoinsFinish{chain: newChain(w, heights, numbers, changes...), known: map[state]bool{}}
	w.calm = true
	m.calm = newChain(w, heights+1, numbers+1, changes...)
	m.thrift, m.calm.thrift = nil, nil
	m.voting.numbers++ // both must number the statements alike
	return m
}

func (m *rejoinsFinish) broken(s state) string {
	var known uint8 // the newest entry that a running process has
	for _, p := range s.procs {
		known = max(known, p.era)
	}
	m.voting.quieten(&s, slices.Concat(m.ballots[known:]...), func(b ballot) bool {
		return slices.ContainsFunc(s.procs[:], func(p process) bool { return p.era == b.era && p.lock == b.number })
	})
	s.quorums &= installed(maxHeights) - 1
	done := func(s state) bool {
		return !slices.ContainsFunc(s.procs[seats:], func(p process) bool { return p.life == waiting })
	}
	if !reaches(m.calm, s, done, m.known) {
		return stuck
	}
	return ""
}
