package certifier

import (
	"cmp"
	"encoding/binary"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// Standing is what a certifier's node knows of its data. It is called on the loop.
type Standing interface {
	// Intact reports whether the data was marked so, and is still in the files that it was
	// written to. Empty, new, restored, copied and unstamped data is doubtful.
	Intact() bool
	// MarkIntact and MarkDoubtful change that durably, and report whether they could. MarkDoubtful also ends any excuse.
	MarkIntact() bool
	MarkDoubtful() bool
	// Excused reports whether the certifier may go on with too few intact seats: the
	// network is new, or its operator has said that no later round was certified.
	Excused() bool
	// Waived names all that its operator has told it to go on without.
	Waived() []string
}

// trusted is the Standing of a certifier whose node does not look at its files.
type trusted struct{ doubtful bool }

func (t *trusted) Intact() bool       { return !t.doubtful }
func (t *trusted) MarkIntact() bool   { t.doubtful = false; return true }
func (t *trusted) MarkDoubtful() bool { t.doubtful = true; return true }
func (*trusted) Excused() bool        { return false }
func (*trusted) Waived() []string     { return nil }

// heldSeat is what the ballot file says of the process that wrote it.
type heldSeat struct {
	roster.Incarnation
	// Generation is the newest that it has installed. The entry itself is in another file, which could go back alone.
	Generation uint64 `cbor:",omitempty"`
}

// membership is a process's hold on its seat. It does no input or output.
//
// A member may sign. A process on intact data is one for as long as the newest entry lists its incarnation.
// Any other is a newcomer: it draws a number, has the chain admit that, and is briefed by five peers.
type membership struct {
	env      loop.Env
	standing Standing
	self     roster.Node // as at the start, since a later roster may list its successor
	held     heldSeat

	newcomer bool
	since    time.Duration // when it became one
	// number is the newcomer's, in memory only. It is drawn anew for each holder that it asks to replace,
	// so that it is admitted at most once, and a briefing that repeats it follows that admission.
	number   roster.Number
	replaces uint64
	briefed  ballot.Seats
	// firstBriefing is when one first repeated the number, or zero.
	firstBriefing time.Duration

	// excused says that it became a member with no briefings. committed is the first round that it
	// has given a commit vote since, and voted says that a lock as high as that is on its disk.
	excused, voted bool
	committed      ballot.Rank
}

func newMembership(env loop.Env, standing Standing, stored heldSeat) *membership {
	self, _ := env.Roster().Node(env.Name)
	public := env.PublicKey()
	self.Key = public[:]
	m := &membership{env: env, standing: standing, self: self, held: stored}
	if !standing.Intact() {
		m.becomeNewcomer()
	}
	return m
}

func (m *membership) holder() roster.Holder { return m.env.Entry().Seats[m.self.Index] }

func (m *membership) becomeNewcomer() {
	m.newcomer, m.since, m.excused, m.voted, m.held.Generation = true, m.env.Elapsed(), false, false, 0
	m.number, m.briefed, m.committed = roster.Number{}, 0, ballot.Rank{}
}

// member reports whether the process may sign, in the generation of its newest entry.
func (m *membership) member() bool {
	entry := m.env.Entry()
	return !m.newcomer && entry.Generation() >= m.held.Generation && entry.Lists(m.self.Index, m.self.Key, m.held.Incarnation)
}

// intact reports whether it is a member that has on its disk all that its seat has promised. Only such a one briefs a newcomer.
func (m *membership) intact() bool { return m.member() && m.standing.Intact() }

// unfinished reports whether it has been briefed and may sign, but is not yet intact. A restart would make it a newcomer again.
func (m *membership) unfinished() bool { return m.member() && !m.excused && !m.standing.Intact() }

// wanted reports whether the roster gives the seat to this key and machine.
func (m *membership) wanted() bool {
	listed, _ := m.env.Roster().Node(m.self.Name)
	return listed.Key.Equal(m.self.Key) && listed.Instance == m.self.Instance
}

// displaced reports whether a former member must join afresh. Its data may be a snapshot from before its
// seat last changed hands, or a replacement of its key may have been called off.
func (m *membership) displaced() bool {
	return !m.newcomer && !m.member() && m.env.Entry().Generation() >= m.held.Generation && m.wanted()
}

// admitted reports whether the newest entry lists the number that this process has drawn.
func (m *membership) admitted() bool {
	return m.number != roster.Number{} && m.holder().Number == m.number
}

// admission returns what a newcomer must sign and ask of the chain, unless it has done so already.
func (m *membership) admission() (request roster.Request, needed bool) {
	asked := m.number != roster.Number{} && m.replaces == m.holder().Since
	if !m.newcomer || asked || m.admitted() || !m.wanted() || m.env.Entry().Height == 0 {
		return request, false
	}
	for i := 0; i < len(m.number); i += 8 {
		binary.BigEndian.PutUint64(m.number[i:], m.env.Rand().Uint64())
	}
	m.replaces, m.briefed, m.firstBriefing = m.holder().Since, 0, 0
	return m.env.Entry().Admit(m.self.Index, m.number), true
}

// join makes a newcomer a member if it may be one, and reports whether it did. One that is
// excused takes over the incarnation that the entry lists. It may have forgotten votes, so it is one of the two faults.
func (m *membership) join(excused bool) bool {
	briefed := m.admitted() && m.briefed.Quorum()
	takesOver := excused && m.wanted() && !m.holder().Vacant()
	if !m.newcomer || !briefed && !takesOver {
		return false
	}
	m.newcomer, m.excused, m.held.Incarnation = false, !briefed, m.holder().Incarnation
	return true
}

// succeedItself keeps an excused member's seat if the chain grants what it had asked for before that, and reports whether
// it did. The new incarnation is the same process, and has forgotten nothing more.
func (m *membership) succeedItself() bool {
	if m.newcomer || !m.admitted() || m.held.Since != m.replaces {
		return false
	}
	m.held.Incarnation = m.holder().Incarnation
	return true
}

// noteGeneration reports whether a member has installed a generation that is yet to be stored.
func (m *membership) noteGeneration() bool {
	generation := m.env.Entry().Generation()
	if !m.member() || generation == m.held.Generation {
		return false
	}
	m.held.Generation = generation
	return true
}

// noteVotes takes a round that has just got a commit vote, if any, and the synced lock. A seat with a slow disk commits first.
func (m *membership) noteVotes(committed, locked ballot.Rank) {
	m.committed = cmp.Or(m.committed, committed)
	m.voted = m.voted || m.committed != ballot.Rank{} && locked.Compare(m.committed) >= 0
}

// restsOnTheWord reports whether all that it knows of its seat's lock is its operator's word, who cannot see a last
// round that survives only in the sequencer's record. A ballot finds that round, but a confirmation would deny it.
func (m *membership) restsOnTheWord() bool {
	return m.excused && !m.voted && len(m.standing.Waived()) > 0
}
