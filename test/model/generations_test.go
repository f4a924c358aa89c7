package model

// generations is the part that the models of rounds and of marks share. It takes from
// the model of the chain that all agree on which generation admits which process.
type generations struct {
	world
	last uint8 // one that admits no newcomer is one that a liar asked for
	// keepsEarliest closes a tie as ballot.Promise does, by holding the earlier generation. Rival claims to a term have no such order.
	keepsEarliest bool
}

// newest is the index in notes of the newest generation.
const newest = 0

func (g *generations) start() state {
	s := g.world.start()
	for g.lingers && s.notes[newest] < g.last { // nothing stops, so an earlier start only allows more
		g.begin(&s)
	}
	return s
}

func (g *generations) begin(s *state) {
	s.notes[newest]++
	for n, newcomer := range g.newcomers {
		if newcomer.generation == s.notes[newest] {
			g.arrive(s, n)
			s.procs[seats+n].era = newcomer.generation
		}
	}
}

// lists reports whether a generation still has a place for process p.
func (g *generations) lists(generation uint8, p int) bool {
	for n, newcomer := range g.newcomers {
		if g.predecessor(n) == p && newcomer.generation <= generation {
			return !g.has(stopsIfReplaced)
		}
	}
	return true
}

// maySign reports whether p can sign in a generation. It installs one only when it first
// needs to, as doing so sooner would only keep it from signing.
func (g *generations) maySign(s *state, p int, generation uint8) bool {
	return s.procs[p].life == intact && generation <= s.notes[newest] && g.open(p, s.procs[p], generation)
}

// open reports whether a process with this disk can sign in a generation, now or later.
func (g *generations) open(p int, disk process, generation uint8) bool {
	if p >= seats && generation < g.newcomers[p-seats].generation {
		return false
	}
	return (disk.era <= generation || !g.has(leavesOlder)) && g.lists(generation, p)
}

// counted is the generation with whose signatures those of this one are counted.
func (g *generations) counted(generation uint8) uint8 {
	if g.has(oneGeneration) {
		return generation
	}
	return 0
}

// rejoinSteps visits the start of a generation, and each briefing.
func (g *generations) rejoinSteps(s state, visit func(state, step)) {
	if s.notes[newest] < g.last {
		t := s
		g.begin(&t)
		visit(t, g.beginning(t.notes[newest]))
	}
	for n, newcomer := range g.newcomers {
		if s.procs[seats+n].life != waiting {
			continue
		}
		for p, peer := range s.procs {
			answers := peer.life == intact || peer.life == waiting && !g.has(intactPeers)
			if answers && g.seatOf(p) != newcomer.seat && s.briefed[g.seatOf(p)]&(1<<n) == 0 && g.lists(newcomer.generation, p) {
				visit(g.brief(s, n, p))
			}
		}
	}
}

func (g *generations) beginning(generation uint8) step {
	args := []int{int(generation)}
	for _, n := range g.newcomers {
		if n.generation == generation {
			args = append(args, n.seat)
		}
	}
	return did([]string{
		"a liar gets generation %[1]d",
		"seat %[2]d is wiped, and gets generation %[1]d",
		"seats %[2]d and %[3]d are wiped, and get generation %[1]d",
	}[len(args)-1], args...)
}

// brief has process p brief newcomer n. The liars have done so already, and shown it nothing.
// Whatever else they could show is signed, and would only make it stricter.
func (g *generations) brief(s state, n, p int) (state, step) {
	me, peer := &s.procs[seats+n], &s.procs[p]
	if g.has(installedPeers) {
		peer.era = max(peer.era, me.era)
	}
	g.merge(me, peer)
	s.briefed[g.seatOf(p)] |= 1 << n
	lacking := g.needed()
	if !g.has(fivePeers) {
		lacking--
	}
	for _, briefed := range s.briefed {
		lacking -= int(briefed >> n & 1)
	}
	if lacking > 0 {
		return s, did("seat %[1]d briefs seat %[2]d", g.seatOf(p), g.newcomers[n].seat)
	}
	me.life = intact
	for seat := range s.briefed {
		s.briefed[seat] &^= 1 << n
	}
	return s, did("seat %[1]d briefs seat %[2]d, which is now intact", g.seatOf(p), g.newcomers[n].seat)
}

func (g *generations) merge(me, peer *process) {
	if g.has(mergesLock) {
		me.lock = max(me.lock, peer.lock)
	}
	if !g.has(mergesPromise) {
		me.raisePromise(me.lock, 0) // a lock or mark proves its own ballot or term
		return
	}
	me.raisePromise(peer.promise, peer.tie)
	if me.promise == peer.promise && g.has(closesTies) {
		if me.tie |= peer.tie; g.keepsEarliest {
			me.tie &= -me.tie
		}
	}
}
