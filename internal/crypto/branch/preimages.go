package branch

import (
	"slices"

	"keelstone.example/keelstone/proof"
)

// Preimages says what some of the tree's hashes are made from. A hash means the same in every round and in every
// attempt at one, so it does not matter where they were learned, or in which order.
type Preimages struct {
	nodes   map[proof.Hash][2]proof.Hash
	buckets map[proof.Hash]bucket
	links   map[proof.Hash]link
}

type bucket struct {
	tags  []byte
	chain proof.Hash
}

type link struct {
	previous, leafHash proof.Hash
	leaf               proof.Leaf
	hasLeaf            bool
}

// NewPreimages returns an empty set.
func NewPreimages() *Preimages {
	return &Preimages{map[proof.Hash][2]proof.Hash{}, map[proof.Hash]bucket{}, map[proof.Hash]link{}}
}

// Clear forgets them all, and keeps the memory.
func (p *Preimages) Clear() {
	clear(p.nodes)
	clear(p.buckets)
	clear(p.links)
}

// AddNode takes a node's children.
func (p *Preimages) AddNode(hash, left, right proof.Hash) { p.nodes[hash] = [2]proof.Hash{left, right} }

// AddBucket keeps tags, which must not change.
func (p *Preimages) AddBucket(hash proof.Hash, tags []byte, chain proof.Hash) {
	p.buckets[hash] = bucket{tags, chain}
}

// AddLink takes a chain's last leaf, which is nil if only its hash is known, and the chain before it.
func (p *Preimages) AddLink(hash, previous, leafHash proof.Hash, leaf *proof.Leaf) {
	if leaf != nil {
		p.links[hash] = link{previous, leafHash, *leaf, true}
	} else if !p.links[hash].hasLeaf {
		p.links[hash] = link{previous: previous, leafHash: leafHash}
	}
}

// AddBranch takes all that a state's branch shows, if it is well formed.
func (p *Preimages) AddBranch(shape proof.Shape, id proof.Hash, b Branch) {
	if _, err := b.Root(shape, id); err != nil {
		return
	}
	end := headSize + (int(b[1])-proof.TopDepth)*proof.HashSize
	tagsEnd := end + 1 + int(b[end])*proof.TagSize
	d := &Descent{shape: shape, id: id, siblings: b[headSize:end], tags: slices.Clone(b[end+1 : tagsEnd]), opening: b[tagsEnd:]}
	if d.chained = proof.FindTag(d.tags, shape.Tag(id)); d.chained > 0 {
		d.next, d.opening = proof.Hash(d.opening), d.opening[proof.HashSize:]
	}
	hash, _ := d.hashBucket(p)
	d.climb(hash, p)
}
