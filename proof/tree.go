package proof

import (
	"cmp"
	"encoding/binary"

	"keelstone.example/keelstone/internal/sys/exactjson"
)

// Sizes and bounds of the state tree.
const (
	TopDepth    = 8             // levels that are always nodes
	Subtrees    = 1 << TopDepth // subtrees under them, one for each first byte of an ID
	MaxDepth    = 255           // two IDs at most share 255 bits, and two always fit a bucket
	MaxCapacity = 81            // leaves in the largest bucket of any shape
	TagSize     = 2
	LeafSize    = 2*HashSize + 8
)

// Leaf binds a state ID to a payload, for ever, from a round on. Leaves of
// the genesis have round 0.
type Leaf struct {
	ID, Payload Hash
	Round       uint64
}

// Append appends the leaf's LeafSize bytes.
func (l Leaf) Append(dst []byte) []byte {
	dst = append(append(dst, l.ID[:]...), l.Payload[:]...)
	return binary.BigEndian.AppendUint64(dst, l.Round)
}

// DecodeLeaf reads the first LeafSize bytes of b, which must have as many.
func DecodeLeaf(b []byte) Leaf {
	return Leaf{ID: Hash(b), Payload: Hash(b[HashSize:]), Round: binary.BigEndian.Uint64(b[2*HashSize:])}
}

// ChainOrder compares leaves by round and then ID: their order in a bucket.
func ChainOrder(a, b Leaf) int {
	if a.Round != b.Round {
		return cmp.Compare(a.Round, b.Round)
	}
	return a.ID.Compare(b.ID)
}

// Shape holds the tree's two parameters. Every real network uses Standard;
// tests use tiny shapes to make clashes and splits common.
type Shape struct {
	TagBits    int    // 0 to 16. A tag takes TagSize bytes regardless
	Capacities [4]int // 2 to MaxCapacity, chosen by an ID's first byte mod 4
}

// Standard has four capacities so that buckets do not all split at once.
var Standard = Shape{TagBits: 16, Capacities: [4]int{48, 57, 68, 81}}

// Tag returns the last TagBits bits of a state ID.
func (s Shape) Tag(id Hash) uint16 {
	return binary.BigEndian.Uint16(id[HashSize-TagSize:]) & uint16(1<<s.TagBits-1)
}

// Capacity returns the most leaves that a bucket holds in the subtree of IDs
// that start with id0.
func (s Shape) Capacity(id0 byte) int { return s.Capacities[id0%4] }

// FindTag returns the first position of tag in a bucket's tags, or their count.
func FindTag(tags []byte, tag uint16) int {
	count := len(tags) / TagSize
	for i := range count {
		if tagAt(tags, i) == tag {
			return i
		}
	}
	return count
}

func tagAt(tags []byte, i int) uint16 { return binary.BigEndian.Uint16(tags[i*TagSize:]) }

// Roots are the hashes of the subtrees at TopDepth.
type Roots [Subtrees]Hash

// UnmarshalJSON reads exactly one hash for each subtree.
func (r *Roots) UnmarshalJSON(data []byte) error { return exactjson.List(data, r[:], "subtree roots") }

// EmptyRoots returns the subtree roots of a tree with no leaves.
func EmptyRoots() *Roots {
	roots, empty := new(Roots), BucketHash(nil, Hash{})
	for i := range roots {
		roots[i] = empty
	}
	return roots
}

// MarshalBinary returns the hashes one after another. It spares an encoder from
// reflecting over each of their bytes.
func (r *Roots) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, Subtrees*HashSize)
	for i := range r {
		data = append(data, r[i][:]...)
	}
	return data, nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (r *Roots) UnmarshalBinary(data []byte) error {
	if len(data) != Subtrees*HashSize {
		return invalid("subtree roots: %d bytes, want %d", len(data), Subtrees*HashSize)
	}
	for i := range r {
		r[i] = Hash(data[i*HashSize:])
	}
	return nil
}

// Root returns the root of the whole tree.
func (r *Roots) Root() Hash {
	level := *r
	for n := Subtrees / 2; n > 0; n /= 2 {
		for i := range n {
			level[i] = NodeHash(level[2*i], level[2*i+1])
		}
	}
	return level[0]
}
