package model

import (
	"math/bits"
	"slices"
	"testing"
)

// branches is one term of a leader that lies, with two honest followers and seven honest seats, one of which may be wiped.
// The leader can write any of a few logs, which part at two places. Afterwards it leads later terms, and shows each
// follower any three grants. Generations are left out: a wiped seat's earlier notes stop counting for new marks.
type branches struct{ without rule }

const (
	notesNoRival  rule = "a seat notes no rival of its last mark"
	grantsOwnMark rule = "a grant names the seat's own mark"
	knowsItForgot rule = "a wiped seat heeds three peers' marks"
	keepsOwnTerm  rule = "a follower drops nothing for its own term's leader"
	needsATrace   rule = "a follower leaves a branch only on a trace"
	presentKeys   rule = "a retired key's grant names no mark"

	rivalsMarked = "two rivals are marked"
	lostByAll    = "no follower holds a marked entry"
)

// tip is a log, known by its last entry.
type tip uint8

// The first entry has a longer rival, and two branches after it.
const (
	emptyLog tip = iota
	firstEntry
	leftBranch
	rightBranch
	rivalEntry
	tips
)

var (
	tipNames = [tips]int{'0', 'E', 'L', 'R', 'X'}
	// prefixes has a bit for each log that one begins with. A higher tip is a longer log.
	prefixes = [tips]uint8{0b1, 0b11, 0b111, 0b1011, 0b10001}
)

func (t tip) holds(other tip) bool { return prefixes[t]>>other&1 != 0 }

type markingSeat struct {
	noted, heard tip
	signed       uint8       // a bit for each log that its notes cover
	briefed      [tips]uint8 // how many of its peers had noted each, while it has forgotten its own
}

type branchState struct {
	seats         [seats]markingSeat
	logs          [2]tip
	acked, marked uint8 // a bit for each
	wiped, ended  bool
}

func (*branches) start() branchState { return branchState{acked: 1, marked: 1} }

func (*branches) canonical(s branchState) branchState {
	key := func(m markingSeat) []uint8 {
		return append([]uint8{uint8(m.noted), uint8(m.heard), m.signed}, m.briefed[:]...)
	}
	slices.SortFunc(s.seats[:], func(a, b markingSeat) int { return slices.Compare(key(a), key(b)) })
	slices.Sort(s.logs[:])
	return s
}

func (m *branches) next(s branchState, visit func(branchState, step)) {
	for t := range tips {
		for follower, log := range s.logs {
			next := s
			next.logs[follower] = t
			switch {
			case !s.ended && (t.holds(log) || m.without == keepsOwnTerm):
				next.acked |= prefixes[t]
				visit(next, did("follower %[1]d acknowledges %[2]c", follower, tipNames[t]))
			case m.grants(&s, t.holds) >= 3 && !t.holds(log):
				lacked := m.grants(&s, func(mark tip) bool { return t.holds(mark) && !log.holds(mark) })
				if next.ended = true; m.without == needsATrace && lacked >= 3 {
					next.logs[follower] = emptyLog
				}
				visit(next, did("follower %[1]d gives up entries for grants of %[2]c", follower, tipNames[t]))
			}
		}
	}
	for seat := range seats {
		for t := s.seats[seat].noted + 1; t < tips && !s.ended; t++ {
			if s.acked>>t&1 != 0 && m.mayNote(&s, s.seats[seat], t) {
				visit(noting(s, seat, t), did("seat %[1]d notes %[2]c", seat, tipNames[t]))
			}
		}
		m.restart(s, seat, visit)
	}
}

func (m *branches) mayNote(s *branchState, seat markingSeat, t tip) bool {
	proved := tip(bits.Len8(s.marked&prefixes[t]) - 1)
	rival := func(last tip) bool { return !t.holds(last) && last > proved }
	rivals := uint8(0)
	for last, peers := range seat.briefed {
		if rival(tip(last)) {
			rivals += peers
		}
	}
	return m.without == notesNoRival || !rival(seat.noted) && rivals <= 2
}

func noting(s branchState, seat int, t tip) branchState {
	was := s.seats[seat]
	s.seats[seat] = markingSeat{noted: t, heard: max(was.heard, t), signed: was.signed | prefixes[t]}
	for log := range tips {
		signers := 0
		for _, each := range s.seats {
			signers += int(each.signed >> log & 1)
		}
		if signers >= quorum {
			s.marked |= 1 << log
		}
	}
	return s
}

// restart has a seat hear its peers' marks: all of them on intact data, and any five after a wipe.
func (m *branches) restart(s branchState, seat int, visit func(branchState, step)) {
	if m.without == grantsOwnMark { // otherwise what it hears binds only a log's length
		next := s
		for _, peer := range s.seats {
			next.seats[seat].heard = max(next.seats[seat].heard, peer.noted)
		}
		visit(next, did("seat %[1]d restarts", seat))
	}
	for silent := range seats {
		if s.wiped || silent == seat {
			continue
		}
		next, fresh := s, markingSeat{}
		for peer, theirs := range s.seats {
			if peer != seat && peer != silent {
				fresh.briefed[theirs.noted]++
				fresh.heard = max(fresh.heard, theirs.noted)
			}
		}
		if shared := slices.IndexFunc(fresh.briefed[:], func(peers uint8) bool { return peers >= 3 }); shared >= 0 {
			fresh.noted, fresh.briefed = tip(shared), [tips]uint8{}
		} else if m.without == knowsItForgot {
			fresh.noted, fresh.briefed = fresh.heard, [tips]uint8{}
		}
		next.seats[seat], next.wiped = fresh, true
		visit(next, did("seat %[1]d is wiped, and briefed by all but seat %[2]d", seat, silent))
	}
}

// grants counts the seats whose grants name a mark of some kind. The leader has one seat's retired key, which will name any.
func (m *branches) grants(s *branchState, such func(tip) bool) (count int) {
	for _, seat := range s.seats {
		named := seat.noted
		if m.without == grantsOwnMark {
			named = seat.heard
		}
		if seat.briefed == [tips]uint8{} && such(named) {
			count++
		}
	}
	if m.without == presentKeys {
		count++
	}
	return count
}

func (m *branches) broken(s branchState) string {
	last := tip(bits.Len8(s.marked) - 1)
	if s.marked != prefixes[last] {
		return rivalsMarked
	}
	for log := range tips {
		if !log.holds(last) && m.grants(&s, log.holds) >= 3 {
			return lostEntry
		}
	}
	if !s.logs[0].holds(last) && !s.logs[1].holds(last) {
		return lostByAll
	}
	return ""
}

func TestALeaderCannotUndoItsOwnTerm(t *testing.T) {
	without := func(r rule, finds string) trial { return trial{"without " + string(r), of(&branches{r}), finds} }
	run(t, []trial{
		{name: "every rule", search: of(&branches{})},
		without(notesNoRival, lostEntry), without(grantsOwnMark, lostEntry), without(knowsItForgot, lostEntry),
		without(keepsOwnTerm, lostByAll), without(needsATrace, lostByAll), without(presentKeys, lostEntry),
	})
}
