// Package shardtest signs as a leader and a follower would, for tests that play its replicas.
package shardtest

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

func follower(w *simloop.World, shard uint16, leader uint8) roster.Node {
	replicas := w.Roster.Replicas(shard)
	return replicas[(int(leader)+1)%len(replicas)]
}

// Note returns the mark of an index by the owner of a claim, with a follower's ack.
func Note(w *simloop.World, claim fence.Claim, index uint64) *fence.Note {
	mark, f := fence.SignMark(w.Network.ID, w.Keys[claim.Owner()], claim, index, proof.Hash{1}), follower(w, claim.Shard, claim.Replica)
	ack := fence.SignAck(w.Network.ID, w.Keys[f.Name], claim.Shard, uint8(f.Index), mark.Position(), proof.Hash{1})
	return &fence.Note{Claim: claim, Mark: mark, Acks: []fence.Ack{ack}}
}

// Cosign adds to a leader's signature a follower's cosignature of a passage.
func Cosign(w *simloop.World, s wire.MoveSignature, p attest.Passage) wire.MoveSignature {
	f := follower(w, p.From.Shard, s.Replica)
	s.Cosignature = p.Sign(w.Network.ID, f.Index, w.Keys[f.Name])
	return s
}
