package model

const (
	seats        = 7
	quorum       = 5
	maxNewcomers = 2
)

// A rule is one that a search can leave out. The numbers are those of journal/certified-rosters.md.
type rule string

const (
	keepsPromise     rule = "C3: a seat signs in no ballot below its promise"
	preparesOnce     rule = "C3: a seat prepares one value in a ballot"
	heedsLocks       rule = "C3: a proposal stands on five statuses"
	commitsFirst     rule = "C3: it takes five commit votes to choose an entry"
	namesItsRoster   rule = "C2: a change names the roster that it replaces"
	namesItsHolder   rule = "C2: a request names the incarnation that it replaces"
	votesIfListed    rule = "C4: only the incarnation that an entry lists votes on the next"
	installsIfListed rule = "C5: a seat signs no installation of an entry that replaces it"
	fiveInstall      rule = "C6: an entry counts once five seats have installed it"
	takesTurns       rule = "C7: no seat can end a ballot by itself"
	firstTurnRotates rule = "C7: the first turn passes on with each entry"
	paced            rule = "C8: a seat's admissions are paced"
	freshNumber      rule = "G1: a seat on restored data draws a new number"
	oneGeneration    rule = "G2: five count only within one generation"
	readsInOne       rule = "G2: so do the answers that rule a decision out"
	leavesOlder      rule = "G3: a seat signs nothing in an older generation"
	stopsIfReplaced  rule = "G3: a replaced process stops"
	fivePeers        rule = "G4: five peers brief a newcomer"
	intactPeers      rule = "G4: those peers are intact"
	installedPeers   rule = "G4: those peers have installed its generation"
	mergesLock       rule = "G5: it takes the highest lock or mark"
	mergesPromise    rule = "G5: it takes the highest promise or claim"
	closesTies       rule = "G5: two promises of one number close that number"
)

// A world is what all the models of the committee have in common.
//
// Liars are not in the state. They sign everything, so a quorum is three of the other five seats.
// Nor are messages: whatever has been signed can be delivered at any later time, or never.
type world struct {
	liars     int
	newcomers []newcomer // in the order of their starts
	// lingers lets a replaced process run on, as on a moved seat's old machine.
	// It may also take no more steps, so this covers a wipe.
	lingers bool
	without rule
	// calm silences the liars, and makes the proposers honest.
	calm   bool
	thrift *thrift
}

// A newcomer is a process that takes a seat on empty or restored data.
// The processes of the start have their seats' numbers, and newcomer n is process seats+n.
type newcomer struct {
	seat       int
	generation uint8 // that admits it, in the models that leave out the chain
}

type life uint8

const (
	unborn life = iota
	waiting
	intact
	stopped
)

// A process is what one incarnation of a seat has on its disk.
type process struct {
	life life
	// era is the generation that it has installed, or in the model of the chain, the height.
	era uint8
	// promise is the highest ballot's number or claim's term. tie has a bit for each
	// generation or claimant that it has been promised to.
	promise, tie uint8
	lock         uint8 // the ballot's number, or the mark's term
	prepared     uint8 // 1 once it has, in the promised ballot
}

// statements is a set of them. Each model says which bit is which.
type statements uint64

// state has no padding or pointers, so it is hashed and compared as plain memory.
type state struct {
	quorums statements        // that five seats have signed
	signed  [seats]statements // by any process of each seat, and still short of a quorum
	procs   [seats + maxNewcomers]process
	briefed [seats]uint8 // a bit for each waiting newcomer that the seat has briefed
	notes   [11]uint8    // each model's own
}

func (w *world) has(r rule) bool { return w.without != r }
func (w *world) honest() int     { return seats - w.liars }

// needed is how many honest seats make a quorum.
func (w *world) needed() int {
	if w.calm {
		return quorum
	}
	return quorum - w.liars
}

func (w *world) start() (s state) {
	for p := range w.honest() {
		s.procs[p].life = intact
	}
	return s
}

func (w *world) seatOf(p int) int {
	if p < seats {
		return p
	}
	return w.newcomers[p-seats].seat
}

// predecessor is the process whose seat newcomer n takes.
func (w *world) predecessor(n int) int {
	for earlier := n - 1; earlier >= 0; earlier-- {
		if w.newcomers[earlier].seat == w.newcomers[n].seat {
			return seats + earlier
		}
	}
	return w.newcomers[n].seat
}

// arrive starts newcomer n.
func (w *world) arrive(s *state, n int) {
	s.procs[seats+n].life = waiting
	if !w.lingers {
		s.procs[w.predecessor(n)] = process{life: stopped}
	}
}

// adds reports whether a seat's signature would bring any statement nearer to a quorum.
// Other signatures are left out of the search, as they only bind their signer further.
func (s *state) adds(seat int, these statements) bool { return these&^(s.quorums|s.signed[seat]) != 0 }

func (s *state) holds(these statements) bool { return s.quorums&these != 0 }

// sign forgets who signed a statement once it has its quorum, since nothing depends on that.
func (w *world) sign(s *state, seat int, these statements) {
	s.signed[seat] |= these
	s.quorums |= w.withQuorum(&s.signed)
	for i := range s.signed {
		s.signed[i] &^= s.quorums
	}
}

// withQuorum counts all 64 statements at once.
func (w *world) withQuorum(bySeat *[seats]statements) statements {
	var one, two, three, four, five statements // those that at least so many seats have
	for _, signed := range bySeat {
		one, two, three, four, five = one|signed, two|one&signed, three|two&signed, four|three&signed, five|four&signed
	}
	return [...]statements{1: one, two, three, four, five}[w.needed()]
}

// canonical sorts the seats that are never wiped. Those that are have the lowest numbers.
func (w *world) canonical(s state) state {
	first := 0
	for _, n := range w.newcomers {
		first = max(first, n.seat+1)
	}
	for i := first + 1; i < w.honest(); i++ {
		for j := i; j > first && s.before(j, j-1); j-- {
			s.signed[j], s.signed[j-1] = s.signed[j-1], s.signed[j]
			s.procs[j], s.procs[j-1] = s.procs[j-1], s.procs[j]
			s.briefed[j], s.briefed[j-1] = s.briefed[j-1], s.briefed[j]
		}
	}
	return s
}

func (s *state) before(i, j int) bool {
	if s.signed[i] != s.signed[j] {
		return s.signed[i] < s.signed[j]
	}
	return s.stored(i) < s.stored(j)
}

func (s *state) stored(seat int) (key uint64) {
	p := &s.procs[seat]
	for _, field := range [...]uint8{uint8(p.life), p.era, p.promise, p.tie, p.lock, p.prepared, s.briefed[seat]} {
		key = key<<8 | uint64(field)
	}
	return key
}

// mayPromise reports whether p can sign under a ballot's number or a term, for the generation or claimant in tie.
func (p *process) mayPromise(number, tie uint8) bool {
	return number > p.promise || number == p.promise && tie == p.tie
}

func (p *process) raisePromise(number, tie uint8) {
	if number > p.promise {
		p.promise, p.tie, p.prepared = number, tie, 0
	}
}
