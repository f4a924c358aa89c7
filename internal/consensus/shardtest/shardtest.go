// Package shardtest signs as a leader and a follower would, for tests that play its replicas.
package shardtest

import (
	"crypto/ed25519"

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

// Note returns the mark of an index by the owner of a claim, with a follower's ack. The notes of
// one term are of one log, unless the index is too high for a chain.
func Note(w *simloop.World, claim fence.Claim, index uint64) *fence.Note {
	tip, chain := fence.Tip{Term: claim.Term, Index: index, Link: proof.Hash{1}}, fence.Chain{}
	if index <= fence.MaxChain {
		tip, chain.Digests = fence.Tip{}, make([]byte, int(index)*len(proof.Hash{}))
		for range index {
			tip = tip.Next(claim.Term, proof.Hash{})
		}
	}
	mark, f := fence.SignMark(w.Network.ID, w.Keys[claim.Owner()], claim, index, tip.Link), follower(w, claim.Shard, claim.Replica)
	ack := fence.SignAck(w.Network.ID, w.Keys[f.Name], claim.Shard, uint8(f.Index), mark.Position(), tip.Link)
	return &fence.Note{Claim: claim, Mark: mark, Acks: []fence.Ack{ack}, Chain: chain}
}

// Assent is the answer of a seat that lies: it signs any mark, and stores none.
func Assent(network proof.Hash, key ed25519.PrivateKey, seat int, n *fence.Note, generation uint64) *fence.Noted {
	noted := fence.SignNoted(network, key, n.Claim.Shard, uint8(seat), n.Mark.Tip(), generation)
	noted.Sent = n.Sent
	return noted
}

// Cosign adds to a leader's signature a follower's cosignature of a passage.
func Cosign(w *simloop.World, s wire.MoveSignature, p attest.Passage) wire.MoveSignature {
	f := follower(w, p.From.Shard, s.Replica)
	s.Cosignature = p.Sign(w.Network.ID, f.Index, w.Keys[f.Name])
	return s
}
