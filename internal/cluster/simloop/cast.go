package simloop

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// Cast is a network's identities and genesis, all derived from a seed.
type Cast struct {
	Keys    map[string]ed25519.PrivateKey // by node name
	Roster  *roster.Roster
	Network *proof.Network
	Genesis chain.Block
	Shape   proof.Shape

	seed uint64
}

// NewCast makes seven certifiers, the replicas and gateways of o, and an operator.
func NewCast(seed uint64, o Options) Cast {
	c := Cast{Keys: map[string]ed25519.PrivateKey{}, Roster: &roster.Roster{Version: 1}, Shape: cmp.Or(o.Shape, proof.Standard), seed: seed}
	shards := cmp.Or(o.Shards, 1)
	for _, n := range roster.Members(shards, cmp.Or(o.Replicas, 3), cmp.Or(o.Gateways, 1)) {
		c.enlist(n)
	}
	c.addReplicas(0, o.SequencerReplicas)
	id := proof.Hash(sha256.Sum256(fmt.Append(nil, "simulated network ", seed)))
	date := Start.UnixMilli()
	if o.Undated {
		date = 0
	}
	c.Genesis = chain.Genesis(id, date, proof.EvenCut(shards), cmp.Or(o.Roots, proof.EmptyRoots()), o.Leaves)
	c.Network = &proof.Network{
		ID: id, Genesis: c.Genesis.Header, Committee: c.Roster.Committee(),
		RoundLength: cmp.Or(o.RoundLength, time.Second),
	}
	return c
}

// Rekey publishes a roster in which the named node has a new key, as when it
// is moved or replaced. Set the Node's Key to the result and restart it.
func (c *Cast) Rekey(name string) ed25519.PrivateKey {
	c.Roster = c.Roster.Next()
	c.Roster.Rekey(name, c.newKey(name))
	return c.Keys[name]
}

// Split publishes a roster that asks parent to give the subtrees from first on
// to a new shard, and returns that shard's replicas, for the caller to Add.
func (c *Cast) Split(parent uint16, first uint8) []roster.Node {
	c.Roster = c.Roster.Next()
	shard := c.Roster.AddSplit(parent, first)
	return c.addReplicas(shard, len(c.Roster.Replicas(parent)))
}

// Grow publishes a roster in which a shard has two more replicas, and returns
// those, for the caller to Add.
func (c *Cast) Grow(shard uint16) []roster.Node {
	c.Roster = c.Roster.Next()
	return c.addReplicas(shard, len(c.Roster.Replicas(shard))+2)
}

// AddChecker publishes a roster in which a seat has one more checker, and returns it, for the caller to Add.
func (c *Cast) AddChecker(seat int) roster.Node {
	c.Roster = c.Roster.Next()
	c.enlist(roster.NewNode(roster.Checker, uint16(seat), len(c.Roster.Checkers(seat))))
	return c.Roster.Nodes[len(c.Roster.Nodes)-1]
}

// addReplicas brings a shard up to want replicas, and returns the new ones.
func (c *Cast) addReplicas(shard uint16, want int) []roster.Node {
	have := len(c.Roster.Replicas(shard))
	for _, n := range roster.NewReplicas(shard, have, want) {
		c.enlist(n)
	}
	return c.Roster.Replicas(shard)[have:]
}

func (c *Cast) enlist(n roster.Node) {
	n.Key = c.newKey(n.Name)
	if n.Role != roster.Operator {
		n.Address = n.Name + ".invalid:1"
	}
	c.Roster.Nodes = append(c.Roster.Nodes, n)
}

func (c *Cast) newKey(name string) ed25519.PublicKey {
	seed := sha256.Sum256(fmt.Append(nil, c.seed, name, c.Roster.Version))
	c.Keys[name] = ed25519.NewKeyFromSeed(seed[:])
	return c.Keys[name].Public().(ed25519.PublicKey)
}
