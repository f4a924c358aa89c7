// Package chaintest makes certified rounds for tests, with a committee whose
// keys follow from a seed, and a tree written straight from its definition.
package chaintest

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/sha256"
	"fmt"
	"io"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// Hash returns a hash that depends only on its arguments.
func Hash(parts ...any) proof.Hash { return sha256.Sum256(fmt.Appendln(nil, parts...)) }

// Key returns a key that depends only on its arguments.
func Key(parts ...any) ed25519.PrivateKey {
	seed := Hash(parts...)
	return ed25519.NewKeyFromSeed(seed[:])
}

// P256Key returns a P-256 key that depends only on its arguments. So do its
// signatures, by RFC 6979.
func P256Key(parts ...any) crypto.Signer {
	secret := Hash(parts...)
	secret[0] &= 0x7f // below the group's order
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), secret[:])
	if err != nil {
		panic(err)
	}
	return repeatable{key}
}

type repeatable struct{ *ecdsa.PrivateKey }

func (k repeatable) Sign(_ io.Reader, digest []byte, opts crypto.SignerOpts) ([]byte, error) {
	return k.PrivateKey.Sign(nil, digest, opts)
}

// Sign is proof.Sign for the keys of this package, with which it cannot fail.
func Sign(network proof.Hash, key crypto.Signer, source, payload proof.Hash, lastRound uint64) proof.SignedSpend {
	spend, err := proof.Sign(network, key, source, payload, lastRound)
	if err != nil {
		panic(err)
	}
	return spend
}

// Keys are a committee's private keys, by seat.
type Keys [proof.CommitteeSize]ed25519.PrivateKey

// NewKeys returns the committee with this name.
func NewKeys(name string) (keys Keys) {
	for seat := range keys {
		keys[seat] = Key("certifier", name, seat)
	}
	return keys
}

// Committee returns the public keys.
func (k Keys) Committee() (committee proof.Committee) {
	for seat, key := range k {
		committee[seat] = proof.PublicKey(key[ed25519.SeedSize:])
	}
	return committee
}

// Sign certifies any header with the given seats, or else the first five.
func (k Keys) Sign(header proof.Header, seats ...uint8) proof.Checkpoint {
	if len(seats) == 0 {
		seats = []uint8{0, 1, 2, 3, 4}
	}
	c := proof.Checkpoint{Header: header, Certificate: proof.Certificate{Ballot: proof.Ballot{Term: 2, Attempt: 1}}}
	message := proof.CommitMessage(header.Network, header.Epoch, c.Ballot, header.Hash())
	for _, seat := range seats {
		c.Votes = append(c.Votes, proof.Vote{Signer: seat, Signature: proof.Signature(ed25519.Sign(k[seat], message))})
	}
	return c
}

// Statement returns a seat's answer to the nonces under root.
func (k Keys) Statement(network proof.Hash, epoch uint32, root proof.Hash, seat uint8, round uint64) proof.Statement {
	signature := ed25519.Sign(k[seat], proof.ConfirmMessage(network, epoch, root, round))
	return proof.Statement{Vote: proof.Vote{Signer: seat, Signature: proof.Signature(signature)}, Round: round}
}

// Confirm has the first five seats answer the nonces under root, with newest as the last round that they know.
func (k Keys) Confirm(newest proof.Header, root proof.Hash) proof.Confirmation {
	c := proof.Confirmation{Epoch: newest.NextEpoch(), Root: root}
	for seat := range c.Statements {
		c.Statements[seat] = k.Statement(newest.Network, c.Epoch, root, uint8(seat), newest.Round)
	}
	return c
}

// Chain is a network and every round that it has certified.
type Chain struct {
	Network *proof.Network
	Keys    Keys // of the next round's epoch
	Rounds  []chain.Round
}

// GenesisTime dates every genesis. Rounds follow a second apart.
var GenesisTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// New starts the network with this name, on a tree that has the given roots.
func New(name string, roots *proof.Roots, leaves uint64) *Chain {
	keys := NewKeys(name)
	genesis := chain.Genesis(Hash("network", name), GenesisTime.UnixMilli(), proof.EvenCut(1), roots, leaves)
	return &Chain{Keys: keys, Rounds: []chain.Round{{Block: genesis}}, Network: &proof.Network{
		ID: genesis.Header.Network, Genesis: genesis.Header, Committee: keys.Committee(),
		Gateways: []string{"http://127.0.0.1:7400"}, RoundLength: time.Second,
	}}
}

// Latest returns the newest round.
func (c *Chain) Latest() chain.Round { return c.Rounds[len(c.Rounds)-1] }

// Add certifies a round with the given roots and total of leaves.
func (c *Chain) Add(roots *proof.Roots, leaves uint64) chain.Round { return c.add(roots, leaves, nil) }

// Idle certifies a round that changes nothing.
func (c *Chain) Idle() chain.Round { return c.Add(c.Latest().Roots, c.Latest().Header.Leaves) }

// HandOver certifies an idle round that ends the epoch.
func (c *Chain) HandOver(next Keys) chain.Round {
	committee := next.Committee()
	r := c.add(c.Latest().Roots, c.Latest().Header.Leaves, &committee)
	c.Keys = next
	return r
}

func (c *Chain) add(roots *proof.Roots, leaves uint64, next *proof.Committee) chain.Round {
	parent := c.Latest()
	block := parent.Child(parent.Header.Time+1000, parent.Cut, roots, leaves, next)
	c.Rounds = append(c.Rounds, chain.Round{Block: block, Certificate: c.Keys.Sign(block.Header).Certificate, Next: next})
	return c.Latest()
}

// Consistency proves that round to descends from round from, by RFC 6962's
// recursive definition of an audit path.
func (c *Chain) Consistency(from, to uint64) proof.Consistency {
	p := proof.Consistency{From: c.Rounds[from].Header, To: c.Rounds[to].Checkpoint()}
	if from < to {
		p.Path = auditPath(int(from), c.Rounds[:to])
	}
	return p
}

func auditPath(index int, rounds []chain.Round) []proof.Hash {
	if len(rounds) == 1 {
		return nil
	}
	k := splitPoint(len(rounds))
	if index < k {
		return append(auditPath(index, rounds[:k]), historyHash(rounds[k:]))
	}
	return append(auditPath(index-k, rounds[k:]), historyHash(rounds[:k]))
}

func historyHash(rounds []chain.Round) proof.Hash {
	if len(rounds) == 1 {
		return proof.HistoryLeaf(rounds[0].Header.Hash())
	}
	k := splitPoint(len(rounds))
	return proof.HistoryNode(historyHash(rounds[:k]), historyHash(rounds[k:]))
}

// splitPoint returns the largest power of two below n.
func splitPoint(n int) int {
	k := 1
	for 2*k < n {
		k *= 2
	}
	return k
}
