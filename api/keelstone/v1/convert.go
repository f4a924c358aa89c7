package keelstonev1

import "keelstone.example/keelstone/proof"

// EncodeCut returns a cut as the API spells it.
func EncodeCut(cut proof.Cut) []*ShardCut {
	shards := make([]*ShardCut, len(cut))
	for i, s := range cut {
		shards[i] = &ShardCut{Shard: uint32(s.Shard), First: uint32(s.First), Last: uint32(s.Last), Term: s.Term, Index: s.Index}
	}
	return shards
}

// DecodeCut reverses EncodeCut. Compare the result's hash with a header's before using it.
func DecodeCut(shards []*ShardCut) proof.Cut {
	cut := make(proof.Cut, len(shards))
	for i, s := range shards {
		cut[i] = proof.ShardCut{Shard: uint16(s.Shard), First: uint8(s.First), Last: uint8(s.Last), Position: proof.Position{Term: s.Term, Index: s.Index}}
	}
	return cut
}

// EncodeRound returns a checkpoint with its header spelt out.
func EncodeRound(c proof.Checkpoint) *Round {
	r := &Round{
		Round: c.Round, Epoch: c.Epoch, TimeMs: c.Time, Hash: c.Hash().String(), Previous: c.Previous.String(),
		Root: c.Root.String(), Leaves: c.Leaves, Checkpoint: c.Append(nil),
	}
	for _, vote := range c.Votes {
		r.Signers = append(r.Signers, uint32(vote.Signer))
	}
	return r
}
