package dispatch

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/branch"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

const (
	// maxCarriedBytes bounds each of the two generations of carried proofs.
	maxCarriedBytes = 192 << 20
	carriedOverhead = 128
)

// summit is a certified round, with the top of its tree.
type summit struct {
	evidence *netview.Round
	roots    *proof.Roots
	top      *branch.Top
}

// carriedProof is what the seats have given for a state.
type carriedProof struct {
	// branch has been seen to lead to the root that its subtree has in a round. Both are nil until a whole one has come.
	branch branch.Branch
	at     *summit
	// partial is the furthest that any seat has got from a later root, if one has.
	partial *partialProof
	since   uint64 // see wire.Carry
}

// partialProof is a branch.Descent. It never changes.
type partialProof struct {
	root     proof.Hash
	bytes    []byte
	progress int
}

func (c carriedProof) progress() int {
	if c.partial == nil {
		return 0
	}
	return c.partial.progress
}

func (c carriedProof) reaches(round uint64) bool {
	return c.at != nil && c.at.evidence.Round() >= round
}

func (c carriedProof) complete(id proof.Hash) []byte { return c.at.top.Complete(id, c.branch) }

// carriedProofs keeps the proofs that did not come from their shards. It is safe for concurrent use.
type carriedProofs struct {
	mu           sync.Mutex
	summits      map[uint64]*summit
	newer, older map[proof.Hash]carriedProof
	// helpers is the seats that have lately given whole proofs, by shard.
	helpers map[uint16]ballot.Seats
	bytes   int    // that have been put in newer
	begunIn uint64 // the round in which newer was
}

// summitOf is for a tip that has a cut.
func (cs *carriedProofs) summitOf(tip *netview.Tip) *summit {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.summits[tip.CutRound()] == nil {
		cs.summits[tip.CutRound()] = &summit{tip.CutOf, tip.Roots, branch.NewTop(tip.Roots)}
	}
	return cs.summits[tip.CutRound()]
}

// find returns a state's proof, as of a later round if its subtree is the same there. It leaves out a partial one from any other root.
func (cs *carriedProofs) find(id proof.Hash, later *summit) carriedProof {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c, _ := cs.get(id, later)
	return c
}

// get is find, under the lock. It also says whether the seats have been asked for the state.
func (cs *carriedProofs) get(id proof.Hash, later *summit) (c carriedProof, wanted bool) {
	if c, wanted = cs.newer[id]; !wanted {
		c, wanted = cs.older[id]
	}
	if c.at != nil && !c.reaches(later.evidence.Round()) && c.at.roots[id[0]] == later.roots[id[0]] {
		c.at = later
	}
	if c.partial != nil && c.partial.root != later.roots[id[0]] {
		c.partial = nil
	}
	return c, wanted
}

// put is called under the lock.
func (cs *carriedProofs) put(id proof.Hash, c carriedProof) {
	old, found := cs.newer[id]
	if cs.bytes += c.size(); found {
		cs.bytes -= old.size()
	}
	if cs.bytes > maxCarriedBytes {
		cs.age()
		cs.bytes = c.size()
	}
	cs.newer[id] = c
}

func (c carriedProof) size() int {
	if c.partial == nil {
		return carriedOverhead + len(c.branch)
	}
	return 2*carriedOverhead + len(c.branch) + len(c.partial.bytes)
}

func (cs *carriedProofs) helpersOf(shard uint16) (seats []int) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for seat := range proof.CommitteeSize {
		if cs.helpers[shard].Has(seat) {
			seats = append(seats, seat)
		}
	}
	return seats
}

func (cs *carriedProofs) age() {
	cs.newer, cs.older, cs.bytes = map[proof.Hash]carriedProof{}, cs.newer, 0
}

func (cs *carriedProofs) forgetOld(round, carriedRounds uint64) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	maps.DeleteFunc(cs.summits, func(number uint64, _ *summit) bool { return number+carriedRounds < round })
	if cs.begunIn+carriedRounds < round {
		cs.begunIn = round
		clear(cs.helpers)
		cs.age()
	}
}

// want has the seats' answers about a state kept. It returns what they are to go on from.
func (v *View) want(id proof.Hash, at *summit, since uint64) []byte {
	cs := &v.carried
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c, _ := cs.get(id, at)
	c.since = cmp.Or(since, c.since)
	cs.put(id, c)
	switch {
	case c.partial != nil:
		return c.partial.bytes
	case since != 0:
		return branch.NewDescent(v.shape, id, at.roots[id[0]]).Bytes()
	}
	return nil
}

// takeCarried keeps a seat's proofs. Those that it could take only part of the way go on to the other seats.
func (v *View) takeCarried(from roster.Node, m *wire.Carried) {
	cs := &v.carried
	cs.mu.Lock()
	at := cs.summits[m.Round]
	cs.mu.Unlock()
	if at == nil {
		return
	}
	var further questions
	var shard uint16
	cut, useful := v.Chain.Tip().Cut, 0
	for id, given := range wire.Branches(m.Data) {
		c, kept := v.keepIfItLeads(id, given, at)
		switch {
		case !kept:
			continue
		case c.partial != nil:
			further.add(id, c.partial.bytes, c.since)
		default:
			useful += len(given)
		}
		shard = cut.Owner(id[0]).Shard
	}
	if useful > 0 {
		cs.mu.Lock()
		cs.helpers[shard] |= 1 << from.Seat()
		cs.mu.Unlock()
	}
	if useful > wire.MaxCarryBytes/4 {
		v.carryingUntil.Store(int64(v.host.Elapsed() + expiryWait))
	}
	if !further.empty() {
		v.ask(slices.DeleteFunc(v.seats(), func(n roster.Node) bool { return n.Name == from.Name }), at, further)
	}
}

// keepIfItLeads keeps a branch or a descent only if it is wanted, leads to a round's root, and
// goes further than the one that is held. So a seat that lies displaces none.
func (v *View) keepIfItLeads(id proof.Hash, given []byte, at *summit) (c carriedProof, kept bool) {
	var partial *partialProof
	root := at.roots[id[0]]
	if branch.IsWhole(given) {
		if reached, err := branch.Branch(given).Root(v.shape, id); err != nil || reached != root {
			return c, false
		}
	} else if d, err := branch.ParseDescent(v.shape, id, root, given); err == nil {
		partial = &partialProof{root, d.Bytes(), d.Progress()}
	} else {
		return c, false
	}
	cs := &v.carried
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c, wanted := cs.get(id, at)
	if !wanted || c.reaches(at.evidence.Round()) || partial != nil && c.partial != nil && partial.progress <= c.partial.progress {
		return c, false
	}
	if c.partial = partial; partial == nil {
		c.branch, c.at = slices.Clone(given), at
	}
	cs.put(id, c)
	return c, true
}

// questions is the Data of two Carry messages: for accepted spends, and for other states.
type questions struct {
	owed, others []byte
	since        uint64
}

func (q *questions) empty() bool { return len(q.owed)+len(q.others) == 0 }

// add returns the bytes so far.
func (q *questions) add(id proof.Hash, from []byte, since uint64) int {
	if since == 0 {
		q.others = wire.AppendBranch(q.others, id, from)
	} else {
		q.owed, q.since = wire.AppendBranch(q.owed, id, from), min(cmp.Or(q.since, since), since)
	}
	return len(q.owed) + len(q.others)
}

// seats returns the nodes that are up, and may have checked a shard's slices. A checker may since have been given other shards.
func (v *View) seats() (nodes []roster.Node) {
	for _, seat := range v.Nodes.Live(func(r *netview.Report) bool {
		return r.Node.Role == roster.Certifier || r.Node.Role == roster.Checker
	}) {
		nodes = append(nodes, seat.Node)
	}
	slices.SortFunc(nodes, func(a, b roster.Node) int { return strings.Compare(a.Name, b.Name) })
	return nodes
}

func (v *View) ask(seats []roster.Node, at *summit, q questions) {
	for _, seat := range seats {
		for _, m := range [...]wire.Carry{{Since: q.since, Bulk: wire.Bulk{Data: q.owed}}, {Bulk: wire.Bulk{Data: q.others}}} {
			if m.Round, m.Roots = at.evidence.Round(), at.roots; len(m.Data) > 0 {
				v.host.Send(seat.Name, &m)
			}
		}
	}
}
