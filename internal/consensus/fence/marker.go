package fence

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// The pace of marks.
const (
	markSpacing = 5 * time.Millisecond // on average; each costs seven syncs
	// Every voter takes every shard's marks. So a network of many shards spaces them
	// further, up to maxSpacing, to keep all together to allMarks a second.
	allMarks   = 2500
	maxSpacing = 40 * time.Millisecond
	markBurst  = 4 // marks that may go at once after a lull
	retryAfter = 100 * time.Millisecond
	renewAfter = 250 * time.Millisecond
	// WitnessWindow is how long a noted mark shows that the committee is there.
	WitnessWindow = 1500 * time.Millisecond
)

// Marker gets a leader's committed entries marked, for one term. It does not
// wait for one mark before sending the next, and a mark covers all before it.
type Marker struct {
	env       loop.Env
	claim     Claim
	spacing   time.Duration
	committed uint64
	first     uint64        // the index of the term's first mark
	mark      Mark          // the last one signed
	sent      time.Duration // when it was last sent
	booked    time.Duration // the marks sent so far have used up the time until then
	scheduled bool
	stopped   bool

	dues     func(marking uint64) Dues // nil while they are not known
	sentDues Dues
	blindAt  time.Duration // when a mark last went with no dues

	acks []Ack // from the last mark on, by index and replica

	firstRoster *roster.Roster // no key of a proof is retired while this one is in force
	tally       tally
	repeated    uint64 // the last index that was sent again for five notes of different generations

	vouched [roster.Seats]time.Duration // until when each seat's last answer counts: WitnessWindow after its mark was sent
	heard   [roster.Seats]time.Duration // until when each seat will agree to no restart
	heardIn Generations                 // of the same
}

// NewMarker returns the marker of the leader that was granted claim, and whose term opens with this entry.
func NewMarker(env loop.Env, claim Claim, opening Tip) *Marker {
	return &Marker{
		env: env, claim: claim, spacing: spacingAmong(len(env.Roster().Shards())),
		firstRoster: env.Roster(), tally: tally{env: env, shard: claim.Shard, tips: stretch{opening}},
	}
}

// Extend takes the digest of the term's next entry.
func (m *Marker) Extend(digest proof.Hash) { m.tally.extend(digest) }

// spacingAmong is the time between one shard's marks in a network of so many.
func spacingAmong(shards int) time.Duration {
	return min(max(time.Duration(shards)*time.Second/allMarks, markSpacing), maxSpacing)
}

// SetDues gives the source of the dues that go with each mark. It is told the index of that.
func (m *Marker) SetDues(dues func(marking uint64) Dues) {
	if m.dues = dues; m.mark.Index > 0 && m.duesChanged() {
		m.send()
	}
}

// duesChanged reports whether the certifiers have yet to be sent the dues as they are now.
func (m *Marker) duesChanged() bool {
	return m.dues != nil && !slices.Equal(m.dues(m.mark.Index), m.sentDues)
}

// Claim is the leader's claim.
func (m *Marker) Claim() Claim { return m.claim }

// Acknowledge keeps a follower's Ack for the certifiers, and reports whether it is genuine.
func (m *Marker) Acknowledge(a Ack) bool {
	i, held := slices.BinarySearchFunc(m.acks, a, func(a, b Ack) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.Replica, b.Replica))
	})
	switch {
	case held && m.acks[i] == a:
	case !a.valid(m.env.Network.ID, m.env.Roster(), m.claim):
		return false
	case held:
		m.acks[i] = a
	case a.Index >= m.mark.Index:
		m.acks = slices.Insert(m.acks, i, a)
	}
	return true
}

// acksFrom returns the place of the first Ack of an index or a later one.
func (m *Marker) acksFrom(index uint64) int {
	i, _ := slices.BinarySearchFunc(m.acks, index, func(a Ack, index uint64) int { return cmp.Compare(a.Index, index) })
	return i
}

// markable returns the last committed entry that a follower has acknowledged by name. A lone replica has no Acks, and needs none.
func (m *Marker) markable() uint64 {
	switch next := m.acksFrom(m.committed + 1); {
	case len(m.acks) == 0:
		return m.committed
	case next > 0:
		return m.acks[next-1].Index
	}
	return m.mark.Index
}

// Commit asks for a mark at index, which is of the leader's own term and synced on a majority.
func (m *Marker) Commit(index uint64) {
	m.committed = max(m.committed, index)
	if index = m.markable(); m.stopped || m.scheduled || index == m.mark.Index {
		return
	}
	now := m.env.Elapsed()
	if wait := m.booked - now - (markBurst-1)*m.spacing; wait > 0 {
		m.scheduled = true
		m.env.After(wait, func() {
			m.scheduled = false
			m.Commit(m.committed)
		})
		return
	}
	m.booked = max(m.booked, now) + m.spacing
	m.mark = SignMark(m.env.Network.ID, m.env.Key, m.claim, index, m.tally.link(index))
	m.first, m.acks = cmp.Or(m.first, index), m.acks[m.acksFrom(index):]
	m.send()
}

// Requested is the highest index that Commit has been given.
func (m *Marker) Requested() uint64 { return m.committed }

// Tick sends the last mark again if it is unanswered or old, or a slow log has kept new dues waiting.
// Call it every 100 ms or less.
func (m *Marker) Tick() {
	age := m.env.Elapsed() - m.sent
	unanswered := age >= retryAfter && m.Marked() < m.mark.Index
	if m.mark.Index > 0 && (unanswered || age >= renewAfter || age >= retryAfter && m.duesChanged()) {
		m.send()
	}
}

func (m *Marker) send() {
	m.sent = m.env.Elapsed()
	acks := slices.Clone(m.acks[:m.acksFrom(m.mark.Index+1)])
	note := Note{Claim: m.claim, Mark: m.mark, Acks: acks, Sent: m.sent}
	if m.dues != nil {
		m.sentDues = m.dues(m.mark.Index)
		note.Dues, note.KnowsDues = m.sentDues, true
	} else {
		m.blindAt = m.sent
	}
	for _, seat := range m.env.Roster().Certifiers() {
		m.env.Send(seat.Name, m.chained(note, seat.Index))
	}
}

// chained returns a Note with what leads to its mark from a seat's last. One that is far behind, or has
// been silent and may have lost its data, gets all the digests that are kept, and the Proof to skip to those.
func (m *Marker) chained(note Note, seat int) *Note {
	t := &m.tally
	if noted := t.notes[seat].Index; noted >= t.first() && m.sent < m.vouched[seat]-WitnessWindow+2*renewAfter {
		note.Chain = t.chain(noted, m.mark.Index)
	} else {
		note.Chain, note.Proof = t.chain(t.first(), m.mark.Index), t.widened()
	}
	return &note
}

// Add counts a certifier's answer. An index before the first mark is a lie, and
// would let the leader start before it can read all that earlier terms marked.
func (m *Marker) Add(from roster.Node, n *Noted) {
	if n.Term != m.claim.Term || n.Index < m.first || n.Index > m.mark.Index || n.Sent > m.sent {
		return
	}
	m.vouched[from.Index] = max(m.vouched[from.Index], n.Sent+WitnessWindow)
	m.AddHeard(from, &Heard{Term: n.Term, Sent: n.Sent, Generation: n.Generation})
	// If five differ in their generation, new ones will do, so it asks for those at once. A liar can cause that only once for each mark.
	if m.tally.take(from.Index, n) && m.Marked() < m.tally.reached() && m.repeated < m.mark.Index {
		m.repeated = m.mark.Index
		m.send()
	}
}

// Marked is the highest index that five certifiers have noted in this term, or zero.
func (m *Marker) Marked() uint64 { return m.tally.marked }

// Proof shows that, or is nil.
func (m *Marker) Proof() *Proof { return m.tally.widened() }

// Witnessed reports whether five certifiers noted a mark sent within WitnessWindow.
func (m *Marker) Witnessed() bool { return m.env.Elapsed() < fifthHighest(m.vouched) }

// Stranded reports whether five certifiers answer, and the proof needs a key that has since been retired. No follower
// then takes it, and a seat that is far behind can skip to no mark of this term. It needs no proof to note a later term's.
func (m *Marker) Stranded() bool {
	nodes := m.env.Roster()
	answered := fifthHighest(m.heard) > m.env.Elapsed()-WitnessWindow+Silence(m.env.Network.RoundLength)
	return answered && nodes != m.firstRoster && m.Proof().Marked(m.env.Network.ID, nodes, m.claim.Shard, m.tally.tips.linkAt) < m.Marked()
}

// DuesNoted reports whether five certifiers have noted a mark that came with dues.
func (m *Marker) DuesNoted() bool { return fifthHighest(m.vouched) > m.blindAt+WitnessWindow }

// Stop sends no more marks.
func (m *Marker) Stop() { m.stopped = true }

func fifthHighest[T uint64 | time.Duration](bySeat [roster.Seats]T) T {
	slices.Sort(bySeat[:])
	return bySeat[roster.Seats-proof.Quorum]
}
