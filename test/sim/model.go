package sim

import (
	"encoding/binary"
	"slices"

	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/proof"
)

// model is the certified leaves, kept naively. It shares only the four hash
// functions with the real tree.
type model struct {
	shape    proof.Shape
	leaves   map[proof.Hash]proof.Leaf
	subtrees [proof.Subtrees][]proof.Leaf
}

func newModel(shape proof.Shape, from genesis.Generated) *model {
	m := &model{shape: shape, leaves: map[proof.Hash]proof.Leaf{}}
	for i := range from.Leaves {
		m.add(from.Leaf(i))
	}
	return m
}

func (m *model) add(leaf proof.Leaf) {
	m.leaves[leaf.ID] = leaf
	m.subtrees[leaf.ID[0]] = append(m.subtrees[leaf.ID[0]], leaf)
}

// answer is what a proof for id must show in a round.
func (m *model) answer(id proof.Hash, round uint64) proof.Answer {
	if leaf, ok := m.leaves[id]; ok && leaf.Round <= round {
		return proof.Answer{ID: id, Spent: true, Payload: leaf.Payload, Round: leaf.Round, AsOf: round}
	}
	return proof.Answer{ID: id, AsOf: round}
}

// costly reports whether adding id would need its bucket read: that is full, or has id's tag.
func (m *model) costly(id proof.Hash) bool {
	bucket, capacity := slices.Clone(m.subtrees[id[0]]), m.shape.Capacity(id[0])
	for depth := proof.TopDepth; len(bucket) > capacity; depth++ {
		bucket = slices.DeleteFunc(bucket, func(l proof.Leaf) bool { return l.ID.Bit(depth) != id.Bit(depth) })
	}
	return len(bucket) == capacity || slices.ContainsFunc(bucket, func(l proof.Leaf) bool { return m.shape.Tag(l.ID) == m.shape.Tag(id) })
}

func (m *model) roots() *proof.Roots {
	roots := new(proof.Roots)
	for s := range roots {
		roots[s] = m.rootWith(s, nil)
	}
	return roots
}

// rootWith is the root that a subtree would have with more leaves.
func (m *model) rootWith(subtree int, more []proof.Leaf) proof.Hash {
	leaves := slices.Concat(m.subtrees[subtree], more)
	slices.SortFunc(leaves, proof.ChainOrder)
	return m.root(leaves, proof.TopDepth)
}

func (m *model) root(leaves []proof.Leaf, depth int) proof.Hash {
	if len(leaves) == 0 || len(leaves) <= m.shape.Capacity(leaves[0].ID[0]) || depth == 8*proof.HashSize {
		var tags []byte
		var chain proof.Hash
		for _, leaf := range leaves {
			tags, chain = binary.BigEndian.AppendUint16(tags, m.shape.Tag(leaf.ID)), proof.ChainHash(chain, proof.LeafHash(leaf))
		}
		return proof.BucketHash(tags, chain)
	}
	var sides [2][]proof.Leaf
	for _, leaf := range leaves {
		sides[leaf.ID.Bit(depth)] = append(sides[leaf.ID.Bit(depth)], leaf)
	}
	return proof.NodeHash(m.root(sides[0], depth+1), m.root(sides[1], depth+1))
}

// GenesisRoots returns the subtree roots of a generated genesis, in the standard shape.
func GenesisRoots(leaves genesis.Generated) *proof.Roots {
	return newModel(proof.Standard, leaves).roots()
}
