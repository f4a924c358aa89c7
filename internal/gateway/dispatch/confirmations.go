package dispatch

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// The lookups that wait for a confirmation share a poll of the seats, whichever dispatcher has them.
// A poll gathers nonces until it is sent, and takes none after that, so every answer to it is later than
// its lookups. It is confirmed by the first five seats that name no round after the gateway's newest.
//
// So a liar gains nothing by naming too high a round: its statement waits for that round, while five
// honest ones complete the poll. If honest seats name a round that is under way, the poll waits for it too.

const (
	// Time is cut into slots of pollEvery, and a gateway polls for its lookups at most once in each.
	pollEvery = 20 * time.Millisecond
	// Busy dispatchers bring their lookups pollNotice before a slot begins, and the poll then waits for them all.
	pollNotice = 2 * time.Millisecond
)

// Confirmation is a verified proof.Confirmation, with the binary form that clients get. It is immutable.
type Confirmation struct {
	Root    proof.Hash
	Encoded []byte
	epoch   uint32
	round   uint64 // the highest that its seats name
}

// confirmer holds a gateway's recent polls. It is safe for concurrent use.
type confirmer struct {
	mu     sync.Mutex // also guards the polls
	open   *poll      // nil while no lookup waits for a poll to be sent
	leaves map[proof.Nonce]int
	nonces []proof.Nonce
	sent   []*poll // those of the last confirmWait, oldest first
	// origin is an Instant at which a slot begins: that of the first poll after a lull, which so has a whole slot.
	origin atomic.Int64
}

// nextSlot returns when the slot after now's begins.
func (c *confirmer) nextSlot(now Instant) Instant {
	return now + pollEvery - ((now-Instant(c.origin.Load()))%pollEvery+pollEvery)%pollEvery
}

type poll struct {
	wire.Poll                           // it has only its Shards until it is sent
	tree      *proof.NonceTree          // nil until then
	asked     [proof.CommitteeSize]bool // the seats that were up then
	extents   [proof.CommitteeSize][]wire.Extent
	// disputed is set once a lookup has found that the extents so far will not do.
	disputed bool
	// answered has the seats that have had their one signature checked.
	answered   [proof.CommitteeSize]bool
	statements []statement
	confirmed  *Confirmation
}

type statement struct {
	proof.Statement
	epoch uint32
}

// enrol puts a nonce in the next poll to be sent, and returns its leaf there. A lookup
// that has none waits in the same way, with the zero nonce.
func (c *confirmer) enrol(nonce proof.Nonce, shard uint16) (p *poll, leaf int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil {
		c.open, c.leaves, c.nonces = new(poll), map[proof.Nonce]int{}, c.nonces[:0]
	}
	if !slices.Contains(c.open.Shards, shard) {
		c.open.Shards = append(c.open.Shards, shard)
	}
	leaf, shared := c.leaves[nonce]
	if !shared {
		leaf = len(c.nonces)
		c.leaves[nonce], c.nonces = leaf, append(c.nonces, nonce)
	}
	return c.open, leaf
}

// seal closes the open poll, and returns its message and who gets it. If it is too soon for that, it returns when to try again.
func (c *confirmer) seal(now Instant, liveSeats func() []Report) (m *wire.Poll, to []Report, again Instant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil {
		return nil, nil, never
	}
	switch n, next := len(c.sent), c.nextSlot(now); {
	case n == 0 || now-c.sent[n-1].Asked > recheckEvery:
		c.origin.Store(int64(now))
	case c.nextSlot(c.sent[n-1].Asked) >= next || next-now <= pollNotice:
		return nil, nil, next
	}
	p := c.open
	p.tree = proof.NewNonceTree(c.nonces)
	p.Asked, p.Root = now, p.tree.Root()
	to = liveSeats()
	for _, seat := range to {
		p.asked[seat.Node.Index] = true
	}
	c.sent = slices.DeleteFunc(c.sent, func(old *poll) bool { return now-old.Asked > confirmWait })
	c.open, c.sent = nil, append(c.sent, p)
	return new(p.Poll), to, never
}

// sendPoll sends the open poll, if there is one. If it is too soon for that, it returns when to try again.
func (v *View) sendPoll(now Instant) (again Instant) {
	m, seats, again := v.confirmer.seal(now, func() []Report { return v.Nodes.Live(isCertifier) })
	if m != nil {
		slices.SortFunc(seats, func(a, b Report) int { return strings.Compare(a.Node.Name, b.Node.Name) })
		for _, seat := range seats {
			v.host.Send(seat.Node.Name, m)
		}
	}
	return again
}

// takeStatement keeps a seat's answer to a poll. Its round counts only if the sitting committee's key for that seat signed it.
func (v *View) takeStatement(from roster.Node, m *wire.PollAnswer) {
	if from.Role != roster.Certifier || m.Signature == (proof.Signature{}) {
		return
	}
	v.confirmer.takeExtents(from.Index, m)
	if m.Epoch != v.Judge.Epoch() {
		return
	}
	p := v.confirmer.awaiting(m.Poll, from.Index)
	if p == nil || !v.Judge.Committee()[from.Index].Verify(proof.ConfirmMessage(v.network, m.Epoch, m.Root, m.Highest()), m.Signature) {
		return
	}
	if m.Epoch != v.Judge.Epoch() { // a handover came meanwhile, so that key may be of the next committee
		return
	}
	v.confirmer.mu.Lock()
	defer v.confirmer.mu.Unlock()
	vote := proof.Vote{Signer: uint8(from.Index), Signature: m.Signature}
	p.statements = append(p.statements, statement{proof.Statement{Vote: vote, Round: m.Highest()}, m.Epoch})
}

// awaiting returns the poll that a seat has answered, unless that needs no more answers, or has had this seat's.
func (c *confirmer) awaiting(asked wire.Poll, seat int) *poll {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.find(asked)
	if p == nil || p.confirmed != nil || p.answered[seat] {
		return nil
	}
	p.answered[seat] = true
	return p
}

// find returns the poll that an answer repeats, or nil. The caller holds mu.
func (c *confirmer) find(asked wire.Poll) *poll {
	i, found := slices.BinarySearchFunc(c.sent, asked.Asked, func(p *poll, at Instant) int { return cmp.Compare(p.Asked, at) })
	if !found || c.sent[i].Root != asked.Root {
		return nil
	}
	return c.sent[i]
}

// mayRelease reports whether the answers to a poll may have ended a lookup's wait. Usually only the fifth does.
func (c *confirmer) mayRelease(asked wire.Poll) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.find(asked)
	return p != nil && (p.disputed || p.confirmed == nil && len(p.statements) >= proof.Quorum)
}

// outcome returns a poll's confirmation, if its statements make one for newest. Otherwise it reports whether it has lapsed.
func (c *confirmer) outcome(p *poll, newest *proof.Header, now Instant) (confirmed *Confirmation, lapsed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.confirmed == nil && len(p.statements) >= proof.Quorum {
		p.confirmed = p.confirm(newest)
	}
	return p.confirmed, p.tree != nil && now-p.Asked > confirmWait
}

// confirm takes the five statements with the lowest rounds, which the most proofs satisfy.
func (p *poll) confirm(newest *proof.Header) *Confirmation {
	c := proof.Confirmation{Epoch: newest.NextEpoch(), Root: p.Root}
	usable := make([]proof.Statement, 0, proof.CommitteeSize)
	for _, s := range p.statements {
		if s.epoch == c.Epoch && s.Round <= newest.Round {
			usable = append(usable, s.Statement)
		}
	}
	if len(usable) < proof.Quorum {
		return nil
	}
	slices.SortStableFunc(usable, func(a, b proof.Statement) int { return cmp.Compare(a.Round, b.Round) })
	copy(c.Statements[:], usable)
	slices.SortFunc(c.Statements[:], func(a, b proof.Statement) int { return cmp.Compare(a.Signer, b.Signer) })
	return &Confirmation{Root: c.Root, Encoded: c.Append(nil), epoch: c.Epoch, round: c.Round()}
}
