package dispatch

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"keelstone.example/keelstone/internal/cluster/absent"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/branch"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

const (
	// maxAbsenceBytes holds the leaders' proofs for about 400,000 undecided spends. Past that, the seats' copies serve.
	maxAbsenceBytes = 256 << 20
	// maxCarriedBytes bounds each of the two generations of carried proofs.
	maxCarriedBytes = 192 << 20
	carriedOverhead = 128
	// carriedRounds is how long the seats can prove a spend's outcome, from its acceptance.
	carriedRounds = wire.DeadlineRounds + absent.LateRounds
)

// summit is a certified round, with the top of its tree.
type summit struct {
	evidence *netview.Round
	roots    *proof.Roots
	top      *branch.Top
}

// carriedProof is a state's branch, and a round whose subtree root it has been seen to lead to.
// It is zero while the seats have been asked, and none has answered.
type carriedProof struct {
	branch branch.Branch
	at     *summit
}

func (c carriedProof) reaches(round uint64) bool {
	return c.at != nil && c.at.evidence.Round() >= round
}

// round is zero if there is no proof.
func (c carriedProof) round() uint64 {
	if c.at == nil {
		return 0
	}
	return c.at.evidence.Round()
}

func (c carriedProof) complete(id proof.Hash) []byte { return c.at.top.Complete(id, c.branch) }

// carriedProofs keeps the proofs that did not come from their shards. It is safe for concurrent use.
type carriedProofs struct {
	mu           sync.Mutex
	summits      map[uint64]*summit
	newer, older map[proof.Hash]carriedProof
	bytes        int    // that have been put in newer
	begunIn      uint64 // the round in which newer was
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

// between returns, for each root that a subtree had after one round and before the one that it has in another, the last round with it.
func (cs *carriedProofs) between(subtree uint8, after uint64, later *summit) (found []*summit) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for round := later.evidence.Round(); round > after; round-- {
		if at := cs.summits[round]; at != nil && at.roots[subtree] != later.roots[subtree] {
			found, later = append(found, at), at
		}
	}
	return found
}

// find returns a state's proof, as of a later round if its subtree is the same there.
func (cs *carriedProofs) find(id proof.Hash, later *summit) (c carriedProof, wanted bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c, wanted = cs.newer[id]; c.at == nil {
		old, found := cs.older[id]
		c, wanted = old, wanted || found
	}
	if c.at != nil && !c.reaches(later.evidence.Round()) && c.at.roots[id[0]] == later.roots[id[0]] {
		c.at = later
	}
	return c, wanted
}

// put keeps a proof, unless a later one has come. A zero one makes the state wanted.
func (cs *carriedProofs) put(id proof.Hash, c carriedProof) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if old, found := cs.newer[id]; found && (c.at == nil || old.reaches(c.at.evidence.Round())) {
		return
	}
	if cs.bytes += len(c.branch) + carriedOverhead; cs.bytes > maxCarriedBytes {
		cs.age()
	}
	cs.newer[id] = carriedProof{slices.Clone(c.branch), c.at}
}

func (cs *carriedProofs) age() {
	cs.newer, cs.older, cs.bytes = map[proof.Hash]carriedProof{}, cs.newer, 0
}

func (cs *carriedProofs) forgetOld(round uint64) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	maps.DeleteFunc(cs.summits, func(number uint64, _ *summit) bool { return number+carriedRounds < round })
	if cs.begunIn+carriedRounds < round {
		cs.begunIn = round
		cs.age()
	}
}

// bestProof returns a state's newest proof. If that falls short of a round, from is what the seats could start from, if anything.
func (v *View) bestProof(id proof.Hash, at *summit) (c carriedProof, from branch.Branch) {
	if c, _ = v.carried.find(id, at); c.at != nil {
		return c, c.branch
	}
	if from = v.absences.Find(id); v.keepIfItLeads(id, from, at) {
		c = carriedProof{from, at}
	}
	return c, from
}

// keepIfItLeads keeps a branch only if it leads to a round's root, so a seat that lies displaces none.
func (v *View) keepIfItLeads(id proof.Hash, b branch.Branch, at *summit) bool {
	if len(b) == 0 {
		return false
	}
	root, err := b.Root(v.shape, id)
	if err != nil || root != at.roots[id[0]] {
		return false
	}
	v.carried.put(id, carriedProof{b, at})
	return true
}

// takeCarried keeps a seat's proofs. Those that it could not carry go on to the other seats.
func (v *View) takeCarried(from roster.Node, m *wire.Carried) {
	v.carried.mu.Lock()
	at := v.carried.summits[m.Round]
	v.carried.mu.Unlock()
	if at == nil {
		return
	}
	var behind []byte
	var subtree uint8
	useful := 0
	for id, b := range wire.Branches(m.Data) {
		switch c, wanted := v.carried.find(id, at); {
		case !wanted || c.reaches(m.Round):
		case m.Behind && len(behind) < wire.MaxCarryBytes && len(b) > 0:
			behind, subtree = wire.AppendBranch(behind, id, b), id[0]
		case v.keepIfItLeads(id, b, at):
			useful += len(b)
		}
	}
	if useful > wire.MaxCarryBytes/4 {
		v.carryingUntil.Store(int64(v.host.Elapsed() + expiryWait))
	}
	if len(behind) > 0 {
		seats := v.seatsOf(v.Chain.Tip().Cut.Owner(subtree).Shard)
		v.sendCarry(slices.DeleteFunc(seats, func(n roster.Node) bool { return n.Name == from.Name }), at, behind)
	}
}

// seatsOf returns the nodes that are up, and may have checked a shard's slices.
func (v *View) seatsOf(shard uint16) (nodes []roster.Node) {
	for _, seat := range v.Nodes.Live(func(r *netview.Report) bool {
		return r.Node.Role == roster.Certifier || r.Node.Role == roster.Checker && slices.Contains(r.Shards, shard)
	}) {
		nodes = append(nodes, seat.Node)
	}
	slices.SortFunc(nodes, func(a, b roster.Node) int { return strings.Compare(a.Name, b.Name) })
	return nodes
}

func (v *View) sendCarry(seats []roster.Node, at *summit, data []byte) {
	for _, seat := range seats {
		v.host.Send(seat.Name, &wire.Carry{Round: at.evidence.Round(), Roots: at.roots, Bulk: wire.Bulk{Data: data}})
	}
}
