// Package fresh shows that a proof of an unspent state is current: that no later round had been
// certified when its lookup came (polls.go), and no spend of the state accepted (marks.go).
//
// The lookups that wait for a confirmation share a poll of the seats, whichever dispatcher has them.
// A poll gathers nonces until it is sent, and takes none after that, so every answer to it is later than
// its lookups. It is confirmed by the first five seats of one generation that name no round after the gateway's newest.
//
// So a liar gains nothing by naming too high a round: its statement waits for that round, while five
// honest ones complete the poll. If honest seats name a round that is under way, the poll waits for it too.
package fresh

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

// Instant is a time on the host's monotonic clock.
type Instant = netview.Instant

const (
	// Wait is how long a lookup waits for its confirmation. The seats give none from when they lock a round
	// until it is certified, and if its sequencer dies in between, that takes an election.
	Wait = 4 * time.Second
	// PollEvery is the length of a slot. A gateway polls for its lookups at most once in each.
	PollEvery = 20 * time.Millisecond
	// Busy dispatchers bring their lookups pollNotice before a slot begins, and the poll then waits for them all.
	pollNotice = 2 * time.Millisecond
	// After a lull, a poll goes at once, and the slots are counted from it.
	lull = 250 * time.Millisecond
)

// Confirmation is a verified proof.Confirmation, with the binary form that clients get. It is immutable.
type Confirmation struct {
	Root    proof.Hash
	Encoded []byte
	Epoch   uint32
	Round   uint64 // the highest that its seats name

	generation uint64
}

// Polls holds a gateway's recent polls. It is safe for concurrent use.
type Polls struct {
	network proof.Hash
	view    *netview.View
	host    netview.Host

	mu     sync.Mutex // also guards the polls
	open   *Poll      // nil while no lookup waits for a poll to be sent
	leaves map[proof.Nonce]int
	nonces []proof.Nonce
	sent   []*Poll // those of the last Wait, oldest first
	// origin is an Instant at which a slot begins.
	origin atomic.Int64
}

// New returns the polls of a gateway that has made none.
func New(network proof.Hash, view *netview.View, host netview.Host) *Polls {
	return &Polls{network: network, view: view, host: host}
}

// EnrolBy returns when a busy dispatcher is next to bring its lookups.
func (c *Polls) EnrolBy(now Instant) Instant { return c.nextSlot(now+pollNotice) - pollNotice }

// nextSlot returns when the slot after now's begins.
func (c *Polls) nextSlot(now Instant) Instant {
	return now + PollEvery - ((now-Instant(c.origin.Load()))%PollEvery+PollEvery)%PollEvery
}

// Poll is one question to the seats, with their answers.
type Poll struct {
	wire.Poll                           // it has only its Shards until it is sent
	tree      *proof.NonceTree          // nil until then
	asked     [proof.CommitteeSize]bool // the seats that were up then
	extents   [proof.CommitteeSize][]wire.Extent
	extentsIn [proof.CommitteeSize]uint64 // the generation of each seat's
	// disputed is set once a lookup has found that the extents so far will not do.
	disputed bool
	// answered has the seats that have had their one signature checked.
	answered   [proof.CommitteeSize]bool
	statements []statement
	paced      bool // some statement has a pace
	confirmed  *Confirmation
}

// Confirmation returns that of a poll which has been confirmed, and so no longer changes.
func (p *Poll) Confirmation() *Confirmation { return p.confirmed }

// Path leads from a leaf of such a poll to its confirmation's root.
func (p *Poll) Path(leaf int) []byte { return p.tree.PathInGeneration(leaf, p.confirmed.generation) }

type statement struct {
	proof.Statement
	epoch      uint32
	generation uint64
	pace       time.Duration
}

// Enrol puts a nonce in the next poll to be sent, and returns its leaf there. A lookup
// that has none waits in the same way, with the zero nonce.
func (c *Polls) Enrol(nonce proof.Nonce, shard uint16) (p *Poll, leaf int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil {
		c.open, c.leaves, c.nonces = new(Poll), map[proof.Nonce]int{}, c.nonces[:0]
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
func (c *Polls) seal(now Instant) (m *wire.Poll, to []netview.Report, again Instant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil {
		return nil, nil, math.MaxInt64
	}
	switch n, next := len(c.sent), c.nextSlot(now); {
	case n > 0 && now-c.sent[n-1].Asked < c.pace(now):
		return nil, nil, next
	case n == 0 || now-c.sent[n-1].Asked > lull:
		c.origin.Store(int64(now))
	case c.nextSlot(c.sent[n-1].Asked) >= next || next-now <= pollNotice:
		return nil, nil, next
	}
	p := c.open
	p.tree = proof.NewNonceTree(c.nonces)
	p.Asked, p.Root = now, p.tree.Root()
	to = c.view.Nodes.Live(func(r *netview.Report) bool { return r.Node.Role == roster.Certifier })
	for _, seat := range to {
		p.asked[seat.Node.Index] = true
	}
	c.sent = slices.DeleteFunc(c.sent, func(old *Poll) bool { return now-old.Asked > Wait })
	c.open, c.sent = nil, append(c.sent, p)
	return new(p.Poll), to, math.MaxInt64
}

// Send sends the open poll, if there is one. If it is too soon for that, it returns when to try again.
func (c *Polls) Send(now Instant) (again Instant) {
	m, seats, again := c.seal(now)
	if m != nil {
		slices.SortFunc(seats, func(a, b netview.Report) int { return strings.Compare(a.Node.Name, b.Node.Name) })
		for _, seat := range seats {
			c.host.Send(seat.Node.Name, m)
		}
	}
	return again
}

// Take keeps a seat's answer, and reports whether it may have ended a lookup's wait.
func (c *Polls) Take(from roster.Node, m *wire.PollAnswer) (news bool) {
	if from.Role != roster.Certifier || m.Signature == (proof.Signature{}) {
		return false
	}
	c.takeExtents(from.Index, m)
	c.takeStatement(from, m)
	return c.mayRelease(m.Poll)
}

// takeStatement keeps the round that a seat names, if the sitting committee's key for that seat signed it.
func (c *Polls) takeStatement(from roster.Node, m *wire.PollAnswer) {
	if m.Epoch != c.view.Judge.Epoch() {
		return
	}
	p := c.awaiting(m.Poll, from.Index)
	if p == nil || !sigcheck.One(c.view.Judge.Committee()[from.Index], m.Statement(c.network), m.Signature) {
		return
	}
	if m.Epoch != c.view.Judge.Epoch() { // a handover came meanwhile, so that key may be of the next committee
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	vote := proof.Vote{Signer: uint8(from.Index), Signature: m.Signature}
	p.statements = append(p.statements, statement{proof.Statement{Vote: vote, Round: m.Highest()}, m.Epoch, m.Generation, m.Pace})
	p.paced = p.paced || m.Pace > 0
}

// awaiting returns the poll that a seat has answered, unless that needs no more answers, or has had this seat's.
// The pace goes by all seven.
func (c *Polls) awaiting(asked wire.Poll, seat int) *Poll {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.find(asked)
	if p == nil || p.confirmed != nil && !p.paced || p.answered[seat] {
		return nil
	}
	p.answered[seat] = true
	return p
}

// find returns the poll that an answer repeats, or nil. The caller holds mu.
func (c *Polls) find(asked wire.Poll) *Poll {
	i, found := slices.BinarySearchFunc(c.sent, asked.Asked, func(p *Poll, at Instant) int { return cmp.Compare(p.Asked, at) })
	if !found || c.sent[i].Root != asked.Root {
		return nil
	}
	return c.sent[i]
}

// mayRelease reports whether the answers to a poll may have ended a lookup's wait. Usually only the fifth does.
func (c *Polls) mayRelease(asked wire.Poll) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.find(asked)
	return p != nil && (p.disputed || p.confirmed == nil && len(p.statements) >= proof.Quorum)
}

// Outcome returns a poll's confirmation, if its statements make one for newest. Otherwise it reports whether it has lapsed.
func (c *Polls) Outcome(p *Poll, newest *proof.Header, now Instant) (confirmed *Confirmation, lapsed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := 0; p.confirmed == nil && len(p.statements)-i >= proof.Quorum; i++ {
		p.confirmed = p.confirm(newest, p.statements[i].generation)
	}
	return p.confirmed, p.tree != nil && now-p.Asked > Wait
}

// confirm takes the five statements of a generation with the lowest rounds, which the most proofs satisfy.
func (p *Poll) confirm(newest *proof.Header, generation uint64) *Confirmation {
	c := proof.Confirmation{Epoch: newest.NextEpoch()}
	usable := make([]proof.Statement, 0, proof.CommitteeSize)
	for _, s := range p.statements {
		if s.epoch == c.Epoch && s.generation == generation && s.Round <= newest.Round {
			usable = append(usable, s.Statement)
		}
	}
	if len(usable) < proof.Quorum {
		return nil
	}
	slices.SortStableFunc(usable, func(a, b proof.Statement) int { return cmp.Compare(a.Round, b.Round) })
	c.Root = proof.RootInGeneration(p.Root, generation)
	copy(c.Statements[:], usable)
	slices.SortFunc(c.Statements[:], func(a, b proof.Statement) int { return cmp.Compare(a.Signer, b.Signer) })
	return &Confirmation{Root: c.Root, Encoded: c.Append(nil), Epoch: c.Epoch, Round: c.Round(), generation: generation}
}
