package sim

import (
	"crypto/ed25519"
	"slices"

	"keelstone.example/keelstone/internal/certifier/slicetest"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// forgedIndex starts log indexes that no true entry has.
const forgedIndex = 1 << 40

// exhibit is a slice that the rogue has shown the checkers, as a leader may. Their
// attestations of it are true statements, for it to use in the wrong place.
type exhibit struct {
	fact     attest.Fact
	roots    []proof.Hash
	unsigned bool
	votes    *ballot.Tally
}

// exhibit shows a slice for the child of parent. Some are for a later round, for
// part of the range, or for a tree that has lost its leaves, and some have a spend that nobody signed.
func (g *rogue) exhibit(parent chain.Block) {
	r, span := g.run, parent.Cut[0] // its key counts only for shard 0
	label := wire.StepID{Round: parent.Header.Round + 1, Build: uint64(len(g.exhibits)), First: span.First, Last: span.Last}
	old := slices.Concat(r.rounds.model.subtrees[span.First : int(span.Last)+1]...)
	old = slices.DeleteFunc(old, func(leaf proof.Leaf) bool { return leaf.Round > parent.Header.Round })
	x := new(exhibit)
	switch r.Rand().IntN(8) {
	case 0:
		label.Round++
	case 1:
		label.Last = span.First + (span.Last-span.First)/2
	case 2, 3:
		old = nil
	case 4:
		x.unsigned = true
	}
	entry := slicetest.Entry(r.Network.ID, forgedIndex+label.Build, 2, label.First, label.Last)
	slice := slicetest.Build(r.Shape, label, old, entry)
	if x.unsigned {
		entry.Data[len(entry.Data)-proof.HashSize] ^= 2 // in the signature, and a bit that tamperWithSlices cannot flip back
	}
	x.fact, x.roots = slice.Facts[0], slice.Roots
	statement := x.fact.Statement(r.Network.ID, g.epoch.Number)
	x.votes = ballot.NewTally(g.epoch, statement)
	for _, vote := range g.liarsVotes(statement) {
		_ = x.votes.Add(int(vote.Signer), []proof.Signature{vote.Signature}) // a replaced liar's does not count
	}
	g.exhibits = append(g.exhibits, x)
	for _, n := range r.Roster.Certifiers() {
		g.node.Env.Send(n.Name, entry)
		for _, part := range slice.Parts {
			g.node.Env.Send(n.Name, part)
		}
	}
}

// liarsVotes is the two liars' signatures of anything.
func (g *rogue) liarsVotes(statement []byte) (votes []proof.Vote) {
	for _, n := range g.run.Roster.Certifiers() {
		if g.run.plan.suspects.Has(n.Index) {
			votes = append(votes, proof.Vote{Signer: uint8(n.Index), Signature: proof.Signature(ed25519.Sign(g.run.Keys[n.Name], statement))})
		}
	}
	return votes
}

func (g *rogue) attested(seat int, m *wire.Attestation) {
	if m.Build >= uint64(len(g.exhibits)) {
		return // it is for the true replica
	}
	x := g.exhibits[m.Build]
	err := x.votes.Add(seat, []proof.Signature{m.Signature})
	if err == nil && x.unsigned && !g.run.plan.suspects.Has(seat) {
		g.run.failf("unsigned-leaf", "certifier %d attests a spend that its owner never signed", seat)
	}
}

// forge returns a child of parent that has an exhibit's roots, evidence for it, and
// whether that is the whole truth. It changes at most one thing, so that each check stands alone.
func (g *rogue) forge(parent chain.Block) (child chain.Block, evidence []attest.Evidence, honest bool) {
	r := g.run
	x := recent(r, g.exhibits)
	span := parent.Cut[0]
	roots, e := *parent.Roots, attest.Evidence{Added: x.fact.Added, Spends: x.fact.Spends, Votes: x.votes.Votes(0)}
	copy(roots[x.fact.First:], x.roots)
	leaves, lie := parent.Header.Leaves+e.Added, r.Rand().IntN(10)
	switch lie {
	case 0:
		leaves++
	case 1:
		leaves, e.Added = leaves+1, e.Added+1
	case 2:
		roots[span.First] = proof.Hash{1}
	}
	digest := func(roots *proof.Roots) proof.Hash { return attest.Digest(roots[span.First : int(span.Last)+1]) }
	claimed := attest.Fact{
		Round: parent.Header.Round + 1, Shard: span.Shard, First: span.First, Last: span.Last,
		Before: digest(parent.Roots), After: digest(&roots), Added: e.Added, Spends: e.Spends,
	}
	switch liars := g.liarsVotes(claimed.Statement(r.Network.ID, g.epoch.Number)); lie {
	case 3:
		e.Votes = slices.Repeat(liars, 3)
	case 4:
		e.Votes = e.Votes[:min(len(e.Votes), quorum-1)]
	}
	honest = claimed == x.fact && leaves == parent.Header.Leaves+e.Added && lie != 3 && len(e.Votes) >= quorum
	r.saw(either(honest, "true-evidence", "forged-evidence"))
	g.forgeries++ // the date keeps it apart from any bid with the same roots and other evidence
	return parent.Child(parent.Header.Time+g.forgeries, parent.Cut, &roots, leaves, nil), []attest.Evidence{e}, honest
}
