package attest

import (
	"crypto/ed25519"
	"encoding/binary"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/proof"
)

const passageDomain = "keelstone/passage1" // ends in the statement's version

// Passage is the part of a shard's log that a Move takes, and the leaves that a replay of
// it adds. Five seats attest that the move adds those very leaves, so the roots follow.
type Passage struct {
	Round  uint64
	From   proof.ShardCut
	To     proof.Position
	Split  wire.Split // zero if there is none
	Added  uint64     // the count of those leaves
	Spends proof.Hash // their SpendsDigest
}

// Cosigned is a follower's signature of a passage, as it tells the sequencer.
type Cosigned struct {
	Passage     Passage
	Cosignature wire.Cosignature
}

func init() { wire.Register[Cosigned]() }

// Passage returns what the log must hold, for the move to follow from it with this evidence.
func (m Move) Passage(e Evidence) Passage {
	p := Passage{Round: m.Round, From: m.From, To: m.To, Split: m.Split}
	if m.After != m.Before {
		p.Added, p.Spends = e.Added, e.Spends
	}
	return p
}

// head starts the statement of a passage or of a move.
func (p Passage) head(domain string, network proof.Hash) []byte {
	b := append([]byte(domain), network[:]...)
	for _, n := range []uint64{p.Round, p.From.Term, p.From.Index, p.To.Term, p.To.Index} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	b = append(binary.BigEndian.AppendUint16(b, p.From.Shard), p.From.First, p.From.Last)
	return append(binary.BigEndian.AppendUint16(b, p.Split.Shard), p.Split.First)
}

func (p Passage) statement(network proof.Hash) []byte {
	return append(binary.BigEndian.AppendUint64(p.head(passageDomain, network), p.Added), p.Spends[:]...)
}

// Sign returns the cosignature of the shard's replica that has this number and key.
func (p Passage) Sign(network proof.Hash, replica int, key ed25519.PrivateKey) wire.Cosignature {
	return wire.Cosignature{Replica: uint8(replica), Signature: signing.Sign(key, p.statement(network))}
}

// SignedBy reports whether a replica made the signature with its present key.
func (p Passage) SignedBy(network proof.Hash, replica roster.Node, signature proof.Signature) bool {
	return replica.SignedNow(p.statement(network), signature[:])
}
