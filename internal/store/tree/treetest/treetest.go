// Package treetest is a slow and obvious model of the state tree, for tests. It
// shares only the four hash functions with the real one.
package treetest

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/proof"
)

// Shapes has the standard shape, and tiny ones that make clashes and splits common.
var Shapes = []proof.Shape{
	proof.Standard,
	{TagBits: 0, Capacities: [4]int{2, 2, 2, 2}},
	{TagBits: 3, Capacities: [4]int{2, 3, 4, 5}},
	{TagBits: 6, Capacities: [4]int{8, 11, 27, 81}},
}

// Store is a set of leaves. It is safe for concurrent use.
type Store struct {
	Reads atomic.Int64

	mu     sync.RWMutex
	leaves []proof.Leaf // in ID order
}

func byID(a, b proof.Leaf) int { return a.ID.Compare(b.ID) }

// Add adds leaves whose IDs are new.
func (s *Store) Add(leaves ...proof.Leaf) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leaves = append(s.leaves, leaves...)
	slices.SortFunc(s.leaves, byID)
}

// Edit replaces the leaves with what edit makes of them, as damage would.
func (s *Store) Edit(edit func([]proof.Leaf) []proof.Leaf) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leaves = edit(s.leaves)
}

// Under returns the leaves under a prefix, up to a round, in ID order.
func (s *Store) Under(prefix proof.Hash, bits int, upTo uint64) (leaves []proof.Leaf) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	i, _ := slices.BinarySearchFunc(s.leaves, proof.Leaf{ID: prefix}, byID)
	for ; i < len(s.leaves) && s.leaves[i].ID.SharesPrefix(&prefix, bits); i++ {
		if s.leaves[i].Round <= upTo {
			leaves = append(leaves, s.leaves[i])
		}
	}
	return leaves
}

// All returns the leaves up to a round.
func (s *Store) All(upTo uint64) []proof.Leaf { return s.Under(proof.Hash{}, 0, upTo) }

// Read is a tree's Source.
func (s *Store) Read(buckets []leafstore.Bucket, upTo uint64) error {
	s.Reads.Add(int64(len(buckets)))
	for i, b := range buckets {
		buckets[i].Leaves = append(b.Leaves[:0], s.Under(b.Prefix, b.Bits, upTo)...)
	}
	return nil
}

// Scan gives a subtree in batches of one size.
func (s *Store) Scan(subtree uint8, upTo uint64, batch int) func(func([]proof.Leaf) error) error {
	return func(visit func([]proof.Leaf) error) error {
		for leaves := range slices.Chunk(s.Under(proof.Hash{subtree}, proof.TopDepth, upTo), batch) {
			if err := visit(leaves); err != nil {
				return err
			}
		}
		return nil
	}
}

// Pager returns an audit's Scan, whose pages end after limit leaves, or two.
func (s *Store) Pager(limit int) func(start proof.Hash, from, to uint64, maxLeaves int) ([]proof.Leaf, proof.Hash, error) {
	return func(start proof.Hash, _, to uint64, maxLeaves int) ([]proof.Leaf, proof.Hash, error) {
		leaves := s.Under(proof.Hash{start[0]}, proof.TopDepth, to)
		first, _ := slices.BinarySearchFunc(leaves, proof.Leaf{ID: start}, byID)
		if end := first + max(2, min(limit, maxLeaves)); end < len(leaves) {
			return leaves[first:end], leaves[end].ID, nil
		}
		return leaves[first:], proof.Hash{start[0] + 1}, nil
	}
}

// Roots computes the subtree roots of some leaves from the definition.
func Roots(shape proof.Shape, leaves []proof.Leaf) *proof.Roots {
	var groups [proof.Subtrees][]proof.Leaf
	for _, leaf := range leaves {
		groups[leaf.ID[0]] = append(groups[leaf.ID[0]], leaf)
	}
	roots := new(proof.Roots)
	for i, group := range groups {
		roots[i] = HashAt(shape, shape.Capacity(byte(i)), proof.TopDepth, group)
	}
	return roots
}

// HashAt returns the hash of a position that holds these leaves. It reorders them.
func HashAt(shape proof.Shape, capacity, depth int, leaves []proof.Leaf) proof.Hash {
	if len(leaves) <= capacity {
		slices.SortFunc(leaves, proof.ChainOrder)
		return proof.BucketHash(Bucket(shape, leaves))
	}
	var sides [2][]proof.Leaf
	for _, leaf := range leaves {
		sides[leaf.ID.Bit(depth)] = append(sides[leaf.ID.Bit(depth)], leaf)
	}
	return proof.NodeHash(HashAt(shape, capacity, depth+1, sides[0]), HashAt(shape, capacity, depth+1, sides[1]))
}

// Bucket returns the tags and chain of leaves in the order given.
func Bucket(shape proof.Shape, leaves []proof.Leaf) (tags []byte, chain proof.Hash) {
	for _, leaf := range leaves {
		tags = binary.BigEndian.AppendUint16(tags, shape.Tag(leaf.ID))
		chain = proof.ChainHash(chain, proof.LeafHash(leaf))
	}
	return tags, chain
}

// Hash returns a random hash.
func Hash(rng *rand.Rand) (h proof.Hash) {
	for i := 0; i < len(h); i += 8 {
		binary.BigEndian.PutUint64(h[i:], rng.Uint64())
	}
	return h
}

// Near returns a random ID that shares a prefix with another.
func Near(rng *rand.Rand, id proof.Hash, bits int) proof.Hash {
	near := Hash(rng)
	copy(near[:bits/8], id[:])
	if rest := bits % 8; rest != 0 {
		near[bits/8] = id[bits/8]&^(0xff>>rest) | near[bits/8]&(0xff>>rest)
	}
	return near
}

// Candidates returns leaves whose IDs are anything but uniform: crowded into a
// few subtrees, sharing prefixes of any length or tags with known IDs and with
// each other, or repeating them.
func Candidates(rng *rand.Rand, known []proof.Leaf, n int) []proof.Leaf {
	leaves := make([]proof.Leaf, n)
	for i := range leaves {
		id, other := Hash(rng), Hash(rng)
		if k := rng.IntN(len(known) + i + 1); k < len(known) {
			other = known[k].ID
		} else if k < len(known)+i {
			other = leaves[k-len(known)].ID
		}
		switch rng.IntN(10) {
		case 0:
		case 1:
			id = other
		case 2:
			id = Near(rng, other, rng.IntN(256))
		case 3:
			id = Near(rng, other, 8+rng.IntN(40))
			copy(id[30:], other[30:])
		default:
			id[0] = []byte{0, 1, 130, 255}[rng.IntN(4)]
		}
		leaves[i] = proof.Leaf{ID: id, Payload: Hash(rng)}
	}
	return leaves
}

// Winners returns what a round inserts: the first candidate for each ID that is
// not among the old leaves, in ID order.
func Winners(old, candidates []proof.Leaf, round uint64) (winners []proof.Leaf) {
	taken := make(map[proof.Hash]bool, len(old)+len(candidates))
	for _, leaf := range old {
		taken[leaf.ID] = true
	}
	for _, leaf := range candidates {
		if !taken[leaf.ID] {
			taken[leaf.ID], leaf.Round = true, round
			winners = append(winners, leaf)
		}
	}
	slices.SortFunc(winners, byID)
	return winners
}
