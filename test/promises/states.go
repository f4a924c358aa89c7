package promises

import (
	"bytes"
	"slices"
	"sync"
)

// state is all that the answers have said about one state ID.
type state struct {
	payload Hash
	round   uint64
	// unspentBelow is one more than the newest round in which it was unspent.
	unspentBelow uint64
	acceptedAt   int64 // when the spend that binds it was first accepted, by a log that was not lost
	bound        bool
	tried        bool // some request tried to spend it
	vouched      bool // a valid spend was certified, so the binding is that spend's
}

// part holds the states of one subtree.
type part struct {
	mu     sync.Mutex
	states map[Hash]state
	// offers are the valid spends that may have been logged, but were not seen certified.
	offers  map[Hash][]offer
	denials map[Hash][]denial
}

// offer is what one signature allows.
type offer struct {
	payload   Hash
	lastRound uint64
	expiredBy uint64 // the round that proved this sending expired, if one did
}

// noteAnswer records that a state has leaf l, or none, as of a round.
func (c *Checker) noteAnswer(id Hash, l *leaf, asOf uint64) {
	p := &c.parts[id[0]]
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.states[id]
	switch {
	case l == nil:
		s.unspentBelow = max(s.unspentBelow, asOf+1)
	case !s.bound:
		s.payload, s.round, s.bound = l.payload, l.round, true
	case s.payload != l.payload || s.round != l.round:
		c.broke(Rebound, "state %v is bound to %v in round %d, and to %v in round %d", id, s.payload, s.round, l.payload, l.round)
	}
	p.states[id] = s
}

func (c *Checker) noteSpend(id Hash, o offer, mayBind, certified bool) {
	p := &c.parts[id[0]]
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.states[id]
	s.tried, s.vouched = true, s.vouched || mayBind && certified
	p.states[id] = s
	if mayBind && !s.vouched && !slices.Contains(p.offers[id], o) {
		p.offers[id] = append(p.offers[id], o)
	}
}

// noteHonoured takes the time of an acceptance whose spend was certified by its deadline.
func (c *Checker) noteHonoured(id Hash, at int64) {
	p := &c.parts[id[0]]
	p.mu.Lock()
	defer p.mu.Unlock()
	if s := p.states[id]; s.acceptedAt == 0 || at < s.acceptedAt {
		s.acceptedAt = at
		p.states[id] = s
	}
}

func (c *Checker) checkStates() {
	each(len(c.parts), func(i int) {
		p := &c.parts[i]
		for id, s := range p.states {
			if s.bound && s.round < s.unspentBelow {
				c.broke(Rebound, "state %v is bound in round %d, and unspent in round %d", id, s.round, s.unspentBelow-1)
			}
			if imported := s.round == 0; s.bound && !imported && !s.vouched {
				c.checkOffered(id, s, p.offers[id])
			}
		}
	})
}

// checkOffered requires a signature that allows a binding.
func (c *Checker) checkOffered(id Hash, s state, offers []offer) {
	switch {
	case !slices.ContainsFunc(offers, func(o offer) bool { return o.payload == s.payload }):
		c.broke(Unsigned, "state %v is bound to %v, which nobody signed, or which was only ever refused", id, s.payload)
	case !slices.ContainsFunc(offers, func(o offer) bool { return o.payload == s.payload && s.round <= o.lastRound }):
		c.broke(LastRound, "state %v is bound in round %d, after the last round that its owner signed", id, s.round)
	case !slices.ContainsFunc(offers, func(o offer) bool { return o.payload == s.payload && (o.expiredBy == 0 || s.round <= o.expiredBy) }):
		c.broke(Revived, "state %v is bound in round %d, after each sending of its spend was called expired or refused", id, s.round)
	}
}

func byID(a, b leaf) int { return bytes.Compare(a.id[:], b.id[:]) }

// checkLeaves compares the certified tree with the bindings, up to the last round.
func (c *Checker) checkLeaves(last uint64) {
	added := make([]uint64, last+1)
	var roots []Hash
	rebuild := c.network.Genesis.Leaves == 0
	for i := range c.parts {
		var leaves []leaf
		for id, s := range c.parts[i].states {
			if s.bound && s.round <= last {
				added[s.round]++
				leaves = append(leaves, leaf{id, s.payload, s.round})
			}
		}
		if rebuild {
			slices.SortFunc(leaves, byID)
			roots = append(roots, treeHash(leaves, nodeDepth))
		}
	}
	for round := uint64(1); round <= last; round++ {
		if grew := c.headers[round].Leaves - c.headers[round-1].Leaves; grew != added[round] {
			c.broke(Leaves, "round %d adds %d leaves, and the record explains %d", round, grew, added[round])
		}
	}
	c.report.RootRebuilt = rebuild
	if rebuild && topHash(roots) != c.headers[last].Root {
		c.broke(Leaves, "the root of round %d is not that of the record's leaves", last)
	}
}

func topHash(roots []Hash) Hash {
	if len(roots) == 1 {
		return roots[0]
	}
	left, right := topHash(roots[:len(roots)/2]), topHash(roots[len(roots)/2:])
	return hash(nodeTag, left[:], right[:])
}
