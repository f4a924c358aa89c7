package attest

import (
	"crypto/ed25519"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// BenchmarkCheckMoves is what the cuts add to a vote when 128 shards all move.
func BenchmarkCheckMoves(b *testing.B) {
	const shards = 128
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	nodes := &roster.Roster{Nodes: roster.Members(shards, 3, 1)}
	for i := range nodes.Nodes {
		nodes.Nodes[i].Key = key.Public().(ed25519.PublicKey)
	}
	parent, child := chain.Block{Roots: new(proof.Roots)}, chain.Block{Roots: new(proof.Roots)}
	for shard := range uint16(shards) {
		span := proof.ShardCut{Shard: shard, First: uint8(2 * shard), Last: uint8(2*shard + 1)}
		parent.Cut = append(parent.Cut, span)
		span.Index++
		child.Cut = append(child.Cut, span)
	}
	var signatures []wire.MoveSignature
	for _, span := range parent.Cut {
		m := MoveOf(parent, child, span)
		signature := m.Sign(proof.Hash{}, 0, key)
		signature.Cosignature = m.Passage(Evidence{}).Sign(proof.Hash{}, 1, key)
		signatures = append(signatures, signature)
	}
	for b.Loop() {
		if err := CheckMoves(nodes, parent, child, signatures, nil); err != nil {
			b.Fatal(err)
		}
	}
}
