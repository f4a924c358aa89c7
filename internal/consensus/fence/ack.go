package fence

import (
	"crypto/ed25519"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// Ack is a follower's signed word that it has synced the log up to an entry of its
// leader's term. It bears out the mark of just that entry, whose link it names.
type Ack struct {
	_         struct{} `cbor:",toarray"`
	Replica   uint8
	Index     uint64
	Link      proof.Hash
	Signature Signature
}

// SignAck returns the Ack of the replica that holds key, and the entry at a position.
func SignAck(network proof.Hash, key ed25519.PrivateKey, shard uint16, replica uint8, at proof.Position, link proof.Hash) Ack {
	a := Ack{Replica: replica, Index: at.Index, Link: link}
	a.Signature = sign(key, a.message(network, Claim{Shard: shard, Term: at.Term}))
	return a
}

// valid reports whether a follower of the claim's owner signed it, with its present key, and its place is not closed.
func (a Ack) valid(network proof.Hash, r *roster.Roster, c Claim) bool {
	return a.Replica != c.Replica && !r.Closed(c.Shard, int(a.Replica)) &&
		signedNowBy(r, roster.AggregatorName(c.Shard, int(a.Replica)), a.message(network, c), a.Signature)
}

func (a Ack) message(network proof.Hash, c Claim) []byte {
	return append(statement(ackTag, network, c.Shard, a.Replica, c.Term, a.Index), a.Link[:]...)
}
