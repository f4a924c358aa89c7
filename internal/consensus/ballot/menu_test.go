package ballot

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

// move is what one message did to one voter.
type move struct {
	voter    uint16
	prepares uint16
	commits  uint64
	what     string // % stands for the certifier
}

type offer struct {
	voter     uint16
	ballot    uint8
	cert      uint8
	statuses  [honestNeeded]uint8
	commit    bool
	certified bool // the base has commit votes
}

// menu is everything that a lying sequencer can send, and what the real Voter
// makes of it. The signatures are real. Answers are remembered, since a Voter
// is a pure function.
//
// Blocks are numbered breadth first, from the genesis. A certificate's number
// gives its ballot and its block, and 0 is the genesis. A commit statement has
// the number of the first certificate for which it is signed.
type menu struct {
	*props
	ballots int
	names   []string
	lineage []uint16 // each block and its ancestors

	certs       []*Prepared
	statements  map[string]int
	stillSigned []uint64 // by ballot: the commit statements of it and later ones

	voters   []State
	voterIDs map[State]uint16
	tips     []uint16 // by voter: its tip's lineage
	moves    map[offer][]move
	opened   map[[2]int]uint16
	calls    int
}

func newMenu(ballots, rounds int) *menu {
	m := &menu{
		props: newProps(), ballots: ballots, names: []string{""}, lineage: []uint16{1},
		statements: map[string]int{}, stillSigned: make([]uint64, ballots+1),
		voterIDs: map[State]uint16{}, moves: map[offer][]move{}, opened: map[[2]int]uint16{},
	}
	for i := 0; len(m.names[i]) < rounds; i++ {
		for _, rival := range []string{"a", "b"} {
			m.lineage = append(m.lineage, m.lineage[i]|1<<len(m.names))
			m.names = append(m.names, m.names[i]+rival)
		}
	}
	for b := 1; b <= ballots; b++ {
		for _, name := range m.names {
			statement := string(m.epoch.LockStatement(ballotOf(b), m.block(name).Header))
			if _, ok := m.statements[statement]; !ok {
				m.statements[statement] = len(m.certs)
			}
			for earlier := range b + 1 {
				m.stillSigned[earlier] |= 1 << m.statements[statement]
			}
			m.certs = append(m.certs, m.prepared(b, name, []int{0, 1, 2}))
		}
	}
	m.certs[0] = m.prepared(0, "", nil)
	m.intern(State{})
	return m
}

func (m *menu) certificate(ballot, block int) int { return (ballot-1)*len(m.names) + block }
func (m *menu) blockOf(cert int) int              { return cert % len(m.names) }

func (m *menu) describe(cert int) string {
	if cert == 0 {
		return "the genesis"
	}
	return fmt.Sprintf("(%d, %s)", cert/len(m.names)+1, m.names[m.blockOf(cert)])
}

// certificates yields the genesis and each certificate in a set.
func certificates(set uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := set | 1; rest != 0 && yield(bits.TrailingZeros64(rest)); rest &= rest - 1 {
		}
	}
}

func (m *menu) intern(s State) uint16 {
	id, ok := m.voterIDs[s]
	if !ok {
		id = uint16(len(m.voters))
		tip := slices.IndexFunc(m.names, func(name string) bool { return tipOf(m.block(name).Header) == s.Tip })
		m.voterIDs[s], m.voters, m.tips = id, append(m.voters, s), append(m.tips, m.lineage[max(tip, 0)])
	}
	return id
}

// open returns the voter after an Open, and the lock that its status names.
func (m *menu) open(voter uint16, ballot uint8) (next uint16, lock uint8) {
	next, ok := m.opened[[2]int{int(voter), int(ballot)}]
	if !ok {
		v := Voter{m.epoch, m.voters[voter]}
		out, err := v.Open(ballotOf(int(ballot)))
		if err != nil || string(out.Sign[0]) != string(m.epoch.StatusStatement(v.State.Promise, v.State.Lock.Rank())) {
			panic("a voter did not answer a higher ballot with its lock")
		}
		next = m.intern(v.State)
		m.opened[[2]int{int(voter), int(ballot)}] = next
	}
	return next, uint8(max(slices.Index(m.certs, m.voters[next].Lock), 0))
}

// call runs one message on a copy of the voter, and adds the move if it is new.
func (m *menu) call(o offer, what string, message func(*Voter) (Output, error)) {
	m.calls++
	v := Voter{m.epoch, m.voters[o.voter]}
	out, err := message(&v)
	if changed := v.State != m.voters[o.voter]; changed != out.Changed || err != nil && (changed || out.Sign != nil) {
		panic("a voter's output does not match what it did")
	}
	if err != nil {
		return
	}
	next := move{voter: m.intern(v.State)}
	for _, statement := range out.Sign {
		if id, ok := m.statements[string(statement)]; ok {
			next.commits |= 1 << id
			continue
		}
		next.prepares |= 1 << slices.IndexFunc(m.names, func(name string) bool {
			return string(m.epoch.PrepareStatement(ballotOf(int(o.ballot)), m.block(name).Header)) == string(statement)
		})
	}
	if !slices.ContainsFunc(m.moves[o], func(old move) bool { old.what = ""; return old == next }) {
		next.what = what
		m.moves[o] = append(m.moves[o], next)
	}
}

// prepares offers every block on one base, with every claim as to its parent.
// The base is a prepare certificate, or the commit certificate of the same number.
func (m *menu) prepares(voter uint16, ballot uint8, base int, certified bool, locks [honestNeeded]uint8) []move {
	o := offer{voter: voter, ballot: ballot, cert: uint8(base), certified: certified, statuses: locks}
	if moves, ok := m.moves[o]; ok {
		return moves
	}
	m.moves[o] = nil
	var statuses []Status
	for seat, lock := range append(locks[:], 0, 0) {
		statuses = append(statuses, m.status(seat, int(ballot), m.certs[lock].Rank()))
	}
	shown, described := m.certs[base], m.describe(base)
	if certified {
		shown, described = m.certifiedBase(base/len(m.names)+1, m.names[m.blockOf(base)]), "the certified "+described
	}
	for _, name := range m.names[1:] {
		for i, parent := range m.names {
			p := &Proposal{Base: *shown, Statuses: statuses, Block: m.block(name)}
			if block := m.block(parent); i > 0 {
				p.Parent = &block
			}
			m.call(o, fmt.Sprintf("certifier %% prepares %s on %s", name, described), func(v *Voter) (Output, error) {
				return v.Prepare(ballotOf(int(ballot)), p, anything)
			})
		}
	}
	return m.moves[o]
}

// commits offers one certificate in every ballot so far, and as a peer's lock.
func (m *menu) commits(voter uint16, ballot uint8, cert int) []move {
	o := offer{voter: voter, ballot: ballot, cert: uint8(cert), commit: true}
	if moves, ok := m.moves[o]; ok {
		return moves
	}
	m.moves[o] = nil
	for b := 1; b <= int(ballot); b++ {
		m.call(o, fmt.Sprintf("certifier %% commits %s in ballot %d", m.describe(cert), b), func(v *Voter) (Output, error) {
			return v.Lock(ballotOf(b), m.certs[cert])
		})
	}
	m.call(o, "certifier % adopts "+m.describe(cert), func(v *Voter) (Output, error) { return v.Adopt(m.certs[cert]) })
	return m.moves[o]
}
