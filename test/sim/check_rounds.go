package sim

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// quorum is written out, so that a change to the product's cannot move it.
const quorum = 5

// rounds finds the certified chain from the lock votes on the wire. A header
// counts as certified as soon as anyone could have its certificate signed: when the
// honest votes for it in one ballot, with the suspects' added, come to five.
// That holds too if one of them has since been wiped, as its seat must keep its word.
type rounds struct {
	run      *run
	model    *model
	verifier *proof.Verifier

	chain       []proposal
	blocks      map[proof.Hash]proposal
	closed      map[ballot.Rank]time.Duration // when each round was first said to have closed
	shortHanded map[ballot.Rank]bool          // under five certifiers were sound then
	commits     map[attempt][]*ballot.Prepared
	votes       map[vote]ballot.Seats
	parts       map[uint64][]sentPart // by round
	checked     map[string]*proof.Certified
	issued      uint64 // the newest round whose certificate has been shown
}

// proposal is a header that a sequencer has proposed.
type proposal struct {
	chain.Block
	ballot  proof.Ballot // that first proposed it
	closed  time.Duration
	working map[uint16]bool // the shards that had no excuse for missing it
}

type attempt struct {
	epoch uint32
	ballot.Rank
}

type vote struct {
	ballot proof.Ballot
	header proof.Hash
}

type sentPart struct {
	*wire.SlicePart
	shard uint16
	face  face // the sender's, if it is a twin
}

func newRounds(r *run, m *model) *rounds {
	return &rounds{
		run: r, model: m, verifier: proof.NewShapedVerifier(r.Network, r.Shape),
		chain: []proposal{{Block: r.Genesis}}, blocks: map[proof.Hash]proposal{}, closed: map[ballot.Rank]time.Duration{},
		shortHanded: map[ballot.Rank]bool{},
		commits:     map[attempt][]*ballot.Prepared{}, votes: map[vote]ballot.Seats{},
		parts: map[uint64][]sentPart{}, checked: map[string]*proof.Certified{},
	}
}

func (c *rounds) number() uint64      { return uint64(len(c.chain) - 1) }
func (c *rounds) latest() chain.Block { return c.chain[c.number()].Block }

func (c *rounds) closing(m *wire.Agenda) {
	if key := (ballot.Rank{Ballot: m.Ballot, Round: m.Round()}); m.Closed && c.closed[key] == 0 {
		c.closed[key] = c.run.Elapsed()
		c.run.noteClose(m.Ballot, m.Round())
	}
}

// proposed takes a header from a sequencer.
func (c *rounds) proposed(in proof.Ballot, b chain.Block) {
	hash := b.Header.Hash()
	if _, seen := c.blocks[hash]; seen {
		return
	}
	p := proposal{b, in, cmp.Or(c.closed[ballot.Rank{Ballot: in, Round: b.Header.Round}], c.run.Elapsed()), map[uint16]bool{}}
	for _, span := range b.Cut {
		p.working[span.Shard] = p.closed-c.run.logOf(span.Shard).downAt > settleTime
	}
	c.blocks[hash] = p
	if parent, known := c.blocks[b.Header.Previous]; known {
		c.run.checkProposedRestarts(b, parent.Block)
	}
}

// awaitsSplit reports whether round n splits a shard, or could be sealed before the one that does was certified.
func (c *rounds) awaitsSplit(shard uint16, n uint64) bool {
	now, _ := c.chain[n].Cut.Of(shard)
	before, born := c.chain[n-min(n, ballot.MaxAncestors+1)].Cut.Of(shard)
	return born && before.Last != now.Last
}

func (c *rounds) notePart(from *machine, part *wire.SlicePart) {
	parts := c.parts[part.Round]
	if len(part.Refs) > 0 && !slices.ContainsFunc(parts, func(p sentPart) bool { return &p.Refs[0] == &part.Refs[0] }) {
		c.parts[part.Round] = append(parts, sentPart{part, from.id.Shard, from.face})
	}
}

func (c *rounds) committing(m *ballot.Commit) {
	key := attempt{m.Open.Epoch, ballot.Rank{Ballot: m.Open.Ballot, Round: m.Prepared.Block.Header.Round}}
	if len(m.Locked) == 0 && !slices.Contains(c.commits[key], &m.Prepared) {
		c.commits[key] = append(c.commits[key], &m.Prepared)
	}
}

// lied takes a replayer's message, which may ask for votes as a true one does.
func (c *rounds) lied(message any) {
	switch m := message.(type) {
	case *ballot.Prepare:
		if m.Proposal.Block.Check() == nil {
			c.proposed(m.Open.Ballot, m.Proposal.Block)
		}
	case *ballot.Commit:
		if len(m.Locked) == 0 && linked(m.Prepared.Blocks()) { // only the ballot's owner is given commit votes
			c.committing(m)
		}
	}
}

// linked reports whether each block is whole, and the parent of the next.
func linked(blocks []chain.Block) bool {
	for i, b := range blocks {
		if b.Check() != nil || i > 0 && b.Header.Previous != blocks[i-1].Header.Hash() {
			return false
		}
	}
	return true
}

// locked counts an honest certifier's lock vote.
func (c *rounds) locked(from *machine, m *ballot.LockVote) {
	asked := c.commits[attempt{m.Epoch, ballot.Rank{Ballot: m.Ballot, Round: m.Round}}]
	key, epoch := proof.PublicKey(from.Key[32:]), ballot.Epoch{Number: m.Epoch, Base: c.run.Genesis.Header}
	i := slices.IndexFunc(asked, func(p *ballot.Prepared) bool {
		return len(asked) == 1 || key.Verify(epoch.In(p.Generation).LockStatement(m.Ballot, p.Block.Header), m.Signature)
	})
	if i < 0 {
		c.run.failf("unasked-vote", "%s locked round %d in ballot %v unasked", from, m.Round, m.Ballot)
		return
	}
	for _, block := range asked[i].Blocks() {
		v := vote{m.Ballot, block.Header.Hash()}
		seats := c.votes[v] | c.run.plan.suspects
		seats.Add(from.id.Index)
		c.votes[v] = seats
		if bits.OnesCount8(uint8(seats)) >= quorum {
			c.certify(block)
		}
	}
}

// committed checks that an honest certifier gives the vote that clients verify only to a round that can
// no longer be abandoned. On any other, keys that retire later could make it up to five.
func (c *rounds) committed(from *machine, m *ballot.CommitVote) {
	key := proof.PublicKey(from.Key[32:])
	for i, signature := range m.Signatures {
		round := m.Round - uint64(len(m.Signatures)-1-i)
		if round > c.number() || !key.Verify(proof.CommitMessage(c.run.Network.ID, m.Epoch, m.Ballot, c.chain[round].Header.Hash()), signature) {
			c.run.failf("early-commit", "%s committed a round %d in ballot %v that five have not locked", from, round, m.Ballot)
		}
	}
}

// certify puts a block and its ancestors on the chain, unless that forks it.
func (c *rounds) certify(b chain.Block) {
	h := b.Header
	if h.Round <= c.number() {
		if first := c.chain[h.Round].Header; first != h {
			c.run.failf("fork", "round %d has two certifiable headers, with roots %v and %v", h.Round, first.Root, h.Root)
		}
		return
	}
	if h.Previous != c.latest().Header.Hash() {
		parent, ok := c.blocks[h.Previous]
		if !ok || parent.Header.Round+1 != h.Round {
			c.run.failf("fork", "round %d does not descend from the certified round %d", h.Round, c.number())
			return
		}
		c.certify(parent.Block)
		if c.run.failed() {
			return
		}
	}
	c.run.checkCertifiedLeaves(b)
	c.insertLeaves(b)
	round := c.blocks[h.Hash()]
	round.Block = b
	c.excuseShardsThatFellFirst(round)
	c.chain = append(c.chain, round)
	c.run.saw("rounds")
	c.run.notef("round %d is certified: epoch %d, %d leaves, cut %v", h.Round, h.Epoch, h.Leaves, b.Cut)
	c.run.spends.settle()
}

// excuseShardsThatFellFirst follows the certifying of a round that closed while under five certifiers
// were sound. No shard could reach it then, so it was a chance only for those that lasted until now.
func (c *rounds) excuseShardsThatFellFirst(round proposal) {
	if !c.shortHanded[ballot.Rank{Ballot: round.ballot, Round: round.Header.Round}] {
		return
	}
	for shard, working := range round.working {
		round.working[shard] = working && c.run.logOf(shard).downAt < round.closed
	}
}

// insertLeaves brings the model to a block. The slices sent for its round only
// suggest leaves: the model must reach each root from them by itself.
func (c *rounds) insertLeaves(b chain.Block) {
	round, parent := b.Header.Round, c.latest()
	for s, root := range b.Roots {
		if root != parent.Roots[s] && !slices.ContainsFunc(c.parts[round], func(p sentPart) bool { return c.explains(p, s, root) }) {
			c.run.failf("wrong-root", "no spends sent for round %d give the root of subtree %d", round, s)
		}
	}
	if b.Roots.Root() != b.Header.Root || b.Header.Leaves != uint64(len(c.model.leaves)) {
		c.run.failf("wrong-root", "round %d counts %d leaves, and the model %d", round, b.Header.Leaves, len(c.model.leaves))
	}
	delete(c.parts, round)
}

// explains reports whether the leaves of a part and of its slice's earlier steps
// give a subtree this root, and if so adds them.
func (c *rounds) explains(p sentPart, subtree int, root proof.Hash) bool {
	if subtree < int(p.PartFirst) || subtree > int(p.PartLast) {
		return false
	}
	log := c.run.logOf(p.shard)
	return slices.ContainsFunc(append([]face{log.marked}, log.faces...), func(other face) bool { return c.try(p, other, subtree, root) })
}

// try reads the entries that the part's sender did not stream itself from other.
func (c *rounds) try(p sentPart, other face, subtree int, root proof.Hash) bool {
	var leaves []proof.Leaf
	var inserted []func()
	for _, step := range c.parts[p.Round] {
		earlier := step.Build == p.Build && step.Step < p.Step && int(step.PartFirst) <= subtree && subtree <= int(step.PartLast)
		if step.SlicePart != p.SlicePart && !earlier {
			continue
		}
		for i := range len(step.Refs) / wire.RefSize {
			index, slot := step.Ref(i)
			raw := step.face.spendAt(index, slot)
			if raw == nil {
				raw = other.spendAt(index, slot)
			}
			if raw != nil && int(raw.StateID()[0]) == subtree {
				leaves = append(leaves, proof.Leaf{ID: raw.StateID(), Payload: raw.Payload(), Round: p.Round})
				inserted = append(inserted, func() { c.run.spends.inserted(raw, entry{p.shard, index}, p.Round) })
			}
		}
	}
	if len(leaves) == 0 || c.model.rootWith(subtree, leaves) != root {
		return false
	}
	for i, leaf := range leaves {
		if first, bound := c.model.leaves[leaf.ID]; bound {
			c.run.failf("two-payloads", "state %v is bound in rounds %d and %d", leaf.ID, first.Round, leaf.Round)
		}
		inserted[i]()
		c.model.add(leaf)
	}
	return true
}

// shown checks a checkpoint that an honest node hands out. It returns nil if it is bad.
func (c *rounds) shown(from *machine, checkpoint proof.Checkpoint) *proof.Certified {
	key := string(checkpoint.Append(nil))
	if certified := c.checked[key]; certified != nil {
		return certified
	}
	if checkpoint.Round > c.number() || c.chain[checkpoint.Round].Header != checkpoint.Header {
		c.run.failf("uncertified-round", "%s shows a round %d that five certifiers did not commit", from, checkpoint.Round)
		return nil
	}
	certified, err := c.verifier.VerifyVotes(checkpoint)
	if err == nil && checkpoint.Round > 0 && len(checkpoint.Votes) < quorum {
		c.run.failf("bad-certificate", "%s shows round %d with %d votes", from, checkpoint.Round, len(checkpoint.Votes))
	}
	if next, handover := c.run.storm.committees[checkpoint.NextCommittee]; err == nil && handover {
		err = c.verifier.Learn(proof.Handover{Checkpoint: checkpoint, Next: next})
	}
	if err != nil {
		c.run.failf("bad-certificate", "%s shows round %d: %v", from, checkpoint.Round, err)
		return nil
	}
	c.checked[key] = certified
	if checkpoint.Round > c.issued {
		c.issued = checkpoint.Round
		c.run.checkKept()
	}
	return certified
}
