package proof

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
)

// A gateway has the certifiers sign for all of its waiting lookups at once, by putting their
// nonces in a Merkle tree. A path only has to show that the root was made after the nonce, so a
// leaf's place does not matter. Each node hashes its lesser child first, and a path needs no index.

// NonceSize is the length of a Nonce in bytes.
const NonceSize = 16

// MaxNoncePathSize bounds a nonce's path.
const MaxNoncePathSize = 1 + maxNonceDepth*HashSize

const maxNonceDepth = 32

// Nonce is a lookup's challenge to the certifiers. The zero Nonce is none. Its text form is 32 hex digits.
type Nonce [NonceSize]byte

// NewNonce draws a nonce. Call it after the lookups that it serves have begun.
func NewNonce() (n Nonce) {
	_, _ = rand.Read(n[:]) // never fails
	return n
}

// IsZero reports whether every byte is zero.
func (n Nonce) IsZero() bool { return n == Nonce{} }

func (n Nonce) String() string { return hex.EncodeToString(n[:]) }

// MarshalText returns lower-case hex digits.
func (n Nonce) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, n[:]), nil }

// UnmarshalText reads hex digits, in either case, with or without 0x.
func (n *Nonce) UnmarshalText(text []byte) error { return decodeHex(n[:], text) }

func (n Nonce) leaf() Hash {
	b := [1 + NonceSize]byte{NonceLeafTag}
	copy(b[1:], n[:])
	return sha256.Sum256(b[:])
}

func nonceNode(a, b *Hash) Hash {
	if a.Compare(*b) > 0 {
		a, b = b, a
	}
	return hashPair(NonceNodeTag, a, b)
}

// Root returns the root to which a path leads from the nonce.
func (n Nonce) Root(path []byte) (Hash, error) {
	r := reader{rest: path}
	depth := r.byte()
	if depth > maxNonceDepth {
		return Hash{}, invalid("nonce path: %d hashes, at most %d are allowed", depth, maxNonceDepth)
	}
	hash := n.leaf()
	for range depth {
		sibling := r.hash()
		hash = nonceNode(&hash, &sibling)
	}
	return hash, r.finish("nonce path")
}

// NonceTree is a Merkle tree of nonces, as a gateway builds it.
type NonceTree struct {
	levels [][]Hash // leaves first. A level's odd last hash moves up unchanged.
}

// NewNonceTree builds the tree of one or more nonces.
func NewNonceTree(nonces []Nonce) *NonceTree {
	level := make([]Hash, len(nonces))
	for i, n := range nonces {
		level[i] = n.leaf()
	}
	t := &NonceTree{levels: [][]Hash{level}}
	for len(level) > 1 {
		above := make([]Hash, (len(level)+1)/2)
		above[len(above)-1] = level[len(level)-1]
		for i := range len(level) / 2 {
			above[i] = nonceNode(&level[2*i], &level[2*i+1])
		}
		level, t.levels = above, append(t.levels, above)
	}
	return t
}

// Root returns what the gateway sends the certifiers.
func (t *NonceTree) Root() Hash { return t.levels[len(t.levels)-1][0] }

// Path returns the path of the nonce that was given at index i:
//
//	count(1) siblings(32 x count)
func (t *NonceTree) Path(i int) []byte {
	path := make([]byte, 1, 1+len(t.levels)*HashSize) // with room for a generation
	for _, level := range t.levels {
		if sibling := i ^ 1; sibling < len(level) {
			path = append(path, level[sibling][:]...)
			path[0]++
		}
		i /= 2
	}
	return path
}

// A certifier that is started again elsewhere begins a generation, and its earlier process may run on with an old lock.
// So five statements must be of one generation. To see to that, a certifier joins its generation to the gateway's root as
// one more sibling, and signs the result. A client knows nothing of this: it requires one root, and follows a path to it.

// generationLeaf is no hash, so no path leads to it, and it cannot be passed off as a gateway's root.
func generationLeaf(generation uint64) (leaf Hash) {
	copy(leaf[:], "keelstone/generation1")
	binary.BigEndian.PutUint64(leaf[HashSize-8:], generation)
	return leaf
}

// RootInGeneration returns what the certifiers of a generation sign, when a gateway asks about a NonceTree with this root.
func RootInGeneration(root Hash, generation uint64) Hash {
	leaf := generationLeaf(generation)
	return nonceNode(&root, &leaf)
}

// PathInGeneration extends Path to the tree's RootInGeneration.
func (t *NonceTree) PathInGeneration(i int, generation uint64) []byte {
	leaf := generationLeaf(generation)
	path := append(t.Path(i), leaf[:]...)
	path[0]++
	return path
}
