package wire

import (
	"errors"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

func init() {
	Register[LeavesRequest]()
	Register[Leaves]()
	Register[Buckets]()
	Register[SplitProgress]()
	Register[Relay]()
}

// LeavesRequest asks a replica for one page of a subtree's leaves of rounds
// From to To, starting at the ID Start.
type LeavesRequest struct {
	ID    uint64
	Start proof.Hash
	// End, unless it is zero, is an ID at which the page stops.
	End      proof.Hash
	From, To uint64
	// Through lets the page go on into later subtrees, up to this one.
	Through uint8
	// Halvings make the page smaller than a full one.
	Halvings uint8
}

// PageLeaves is the size of a full page of a copy. Tests make it small.
var PageLeaves = 1 << 15

// PageSize returns the most leaves that a page may have.
func PageSize(halvings uint8) int { return max(PageLeaves>>halvings, 1) }

// Leaves answers a LeavesRequest. Data is read with ParseLeaves. The subtree
// goes on at the ID Next, unless that lies in another subtree.
type Leaves struct {
	ID     uint64
	Next   proof.Hash
	Cannot bool // ask another replica
	// Leads says that a follower would be a better source.
	Leads bool
	// Gone tells a replica of the same shard that a split took the subtree, and
	// that this one no longer holds it.
	Gone bool
	// Lacks tells a replica of the same shard the first round that this one has
	// not applied. It is zero while the tree is not loaded.
	Lacks uint64
	// Released lists the shards split from the sender's whose ranges it no longer
	// has to keep.
	Released []uint16
	Bulk
}

// Buckets hands a follower the buckets that its leader read to build a round,
// which saves it reading them again. It checks them against its own tree.
type Buckets struct {
	Round uint64
	Bulk
}

// SplitProgress tells a shard that is being split how far a replica of the new shard is.
type SplitProgress struct {
	Round   uint64 // applied
	Settled bool   // the round that split the shard is on its disk
	Full    bool   `cbor:",omitempty"` // it has no room for spends
}

// Relay carries a message with no bulk from one replica to another, by way of a third.
type Relay struct {
	From, To string
	Head     []byte
	// Round stands in for a Certified, which is large and seldom needed. With it a follower
	// offers one to its leader, which sends it back with Wanted if it lacks that round.
	Round  uint64 `cbor:",omitempty"`
	Wanted bool   `cbor:",omitempty"`
}

// NewRelay wraps a message.
func NewRelay(from, to string, m any) *Relay {
	head, _, _ := Encode(m) // one over the bound is lost, as it would be if it were sent
	return &Relay{From: from, To: to, Head: head}
}

// Open returns the message.
func (r *Relay) Open() (any, error) { return Decode(roster.Aggregator, r.Head, nil) }

// AppendLeaves appends the form that ParseLeaves reads.
func AppendLeaves(dst []byte, leaves []proof.Leaf) []byte {
	return insert.AppendLeaves(slices.Grow(dst, len(leaves)*proof.LeafSize), leaves)
}

// ParseLeaves reads what AppendLeaves wrote.
func ParseLeaves(data []byte) ([]proof.Leaf, error) {
	if len(data)%proof.LeafSize != 0 {
		return nil, errors.New("leaves are cut short")
	}
	return insert.DecodeLeaves(make([]proof.Leaf, 0, len(data)/proof.LeafSize), data), nil
}
