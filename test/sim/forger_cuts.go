package sim

import (
	"math"
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// forgeCut returns a child of parent that has its roots and another cut, with the rogue's
// signature of that. With no flaw, it moves its own shard by one entry, and must succeed.
func (g *rogue) forgeCut(parent chain.Block) (child chain.Block, moves []wire.MoveSignature, honest bool) {
	r, cut, at := g.run, slices.Clone(parent.Cut), 0
	flaw := oneOf(r.Rand(), "none", "unsigned", "other-shard", "last-index", "last-term", "unlisted-split")
	if flaw == "other-shard" && len(cut) == 1 {
		flaw = "unsigned"
	}
	switch flaw {
	case "other-shard":
		at = len(cut) - 1
	case "last-index":
		cut[0].Index = math.MaxInt64
	case "last-term":
		cut[0].Term = math.MaxUint64
	case "unlisted-split":
		last := cut[0].Last
		cut[0].Last--
		cut = slices.Insert(cut, 1, proof.ShardCut{Shard: uint16(1000 + g.forgeries), First: last, Last: last})
	}
	cut[at].Index++
	g.forgeries++
	child = parent.Child(parent.Header.Time+g.forgeries, cut, parent.Roots, parent.Header.Leaves, nil)
	if flaw != "unsigned" {
		moves = g.signMove(attest.MoveOf(parent, child, parent.Cut[at]), attest.Evidence{})
	}
	r.saw("cut-forged-" + flaw)
	return child, moves, flaw == "none"
}

// signMove has a follower lie too, so that no cosignature hides a flaw in the other checks.
func (g *rogue) signMove(m attest.Move, e attest.Evidence) []wire.MoveSignature {
	signature, passage := m.Sign(g.run.Network.ID, 0, g.node.Key), m.Passage(e)
	if len(g.run.Roster.Replicas(passage.From.Shard)) > 0 { // a shard that an earlier forgery made up has no follower
		signature = shardtest.Cosign(g.run.World, signature, passage)
	}
	return []wire.MoveSignature{signature}
}
