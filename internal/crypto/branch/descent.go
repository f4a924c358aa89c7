package branch

import (
	"errors"
	"slices"

	"keelstone.example/keelstone/proof"
)

// A branch can be found from the top down, by anyone who knows what the next hash on the state's path is made from:
// a node's two children, a bucket's tags and chain, or a chain's last leaf. No two of those share a hash. So
// several parties can each add what they know, and the way so far can be checked against the root at any point.

// Descent is the upper part of a state's branch.
type Descent struct {
	shape    proof.Shape
	id       proof.Hash
	next     proof.Hash // the hash that must be opened to go on
	siblings []byte

	// In the bucket, next is a chain, which is opened back to the first leaf with the state's tag.
	inBucket bool
	tags     []byte
	chained  int    // leaves that next stands for
	opening  []byte // the leaves after those, as a state proof gives them
}

// NewDescent starts at the root of a state's subtree.
func NewDescent(shape proof.Shape, id, root proof.Hash) *Descent {
	return &Descent{shape: shape, id: id, next: root}
}

func (d *Descent) depth() int { return proof.TopDepth + len(d.siblings)/proof.HashSize }

// Done reports whether the branch is whole.
func (d *Descent) Done() bool {
	return d.inBucket && d.chained == proof.FindTag(d.tags, d.shape.Tag(d.id))
}

// Progress counts the hashes that have been opened.
func (d *Descent) Progress() int {
	opened := d.depth() - proof.TopDepth
	if d.inBucket {
		opened += 1 + len(d.tags)/proof.TagSize - d.chained
	}
	return opened
}

// Extend goes as far as is known.
func (d *Descent) Extend(known *Preimages) {
	for !d.inBucket {
		if children, found := known.nodes[d.next]; found && d.depth() < proof.MaxDepth {
			side := d.id.Bit(d.depth())
			d.next, d.siblings = children[side], append(d.siblings, children[1-side][:]...)
		} else if b, found := known.buckets[d.next]; found {
			d.inBucket, d.tags, d.chained, d.next = true, b.tags, len(b.tags)/proof.TagSize, b.chain
		} else {
			return
		}
	}
	for !d.Done() {
		l, found := known.links[d.next]
		shown := l.leafHash[:]
		if d.showsInFull(d.chained - 1) {
			found, shown = l.hasLeaf, l.leaf.Append(nil)
		}
		if !found {
			return
		}
		d.next, d.chained, d.opening = l.previous, d.chained-1, slices.Concat(shown, d.opening)
	}
}

func (d *Descent) showsInFull(place int) bool {
	return proof.FindTag(d.tags[place*proof.TagSize:][:proof.TagSize], d.shape.Tag(d.id)) == 0
}

// unfinished takes the place of a state proof's version.
const unfinished = 0

// Bytes returns the Branch if it is whole, and otherwise what ParseDescent reads:
//
//	0 depth(1) siblings next(32) [count(1) tags chained(1) opening]
func (d *Descent) Bytes() []byte {
	head, count := []byte{unfinished, byte(d.depth())}, []byte{byte(len(d.tags) / proof.TagSize)}
	switch {
	case !d.inBucket:
		return slices.Concat(head, d.siblings, d.next[:])
	case !d.Done():
		return slices.Concat(head, d.siblings, d.next[:], count, d.tags, []byte{byte(d.chained)}, d.opening)
	}
	head[0] = proof.Version
	return slices.Concat(head, d.siblings, count, d.tags, d.next[:min(d.chained, 1)*proof.HashSize], d.opening)
}

// IsWhole tells a Branch from the Bytes of a descent that is not done. It checks nothing else.
func IsWhole(b []byte) bool { return len(b) > 0 && b[0] != unfinished }

var errBadDescent = errors.New("it is not the upper part of a branch from that root")

// ParseDescent reads the Bytes of one that is not done, and checks them against a root. It keeps no part of data.
func ParseDescent(shape proof.Shape, id, root proof.Hash, data []byte) (*Descent, error) {
	if len(data) < headSize || IsWhole(data) || data[1] < proof.TopDepth {
		return nil, errBadDescent
	}
	end := headSize + (int(data[1])-proof.TopDepth)*proof.HashSize
	if len(data) < end+proof.HashSize {
		return nil, errBadDescent
	}
	d := &Descent{shape: shape, id: id, siblings: slices.Clone(data[headSize:end]), next: proof.Hash(data[end:])}
	hash, sound := d.next, true
	if bucket := data[end+proof.HashSize:]; len(bucket) > 0 {
		hash, sound = d.parseBucket(slices.Clone(bucket))
	}
	if !sound || d.climb(hash, nil) != root {
		return nil, errBadDescent
	}
	return d, nil
}

// parseBucket returns the bucket's hash.
func (d *Descent) parseBucket(data []byte) (hash proof.Hash, sound bool) {
	count := int(data[0])
	end := 1 + count*proof.TagSize
	if count > proof.MaxCapacity || len(data) <= end {
		return hash, false
	}
	d.inBucket, d.tags, d.chained, d.opening = true, data[1:end], int(data[end]), data[end+1:]
	if d.chained > count || d.chained <= proof.FindTag(d.tags, d.shape.Tag(d.id)) {
		return hash, false
	}
	return d.hashBucket(nil)
}

// hashBucket goes up through the opening. It tells learner of each hash, unless that is nil.
func (d *Descent) hashBucket(learner *Preimages) (hash proof.Hash, sound bool) {
	chain, rest := d.next, d.opening
	for place := d.chained; place < len(d.tags)/proof.TagSize; place++ {
		var leaf *proof.Leaf
		var leafHash proof.Hash
		switch full := d.showsInFull(place); {
		case full && len(rest) >= proof.LeafSize:
			leaf = new(proof.DecodeLeaf(rest))
			leafHash, rest = proof.LeafHash(*leaf), rest[proof.LeafSize:]
		case !full && len(rest) >= proof.HashSize:
			leafHash, rest = proof.Hash(rest), rest[proof.HashSize:]
		default:
			return hash, false
		}
		previous := chain
		if chain = proof.ChainHash(previous, leafHash); learner != nil {
			learner.AddLink(chain, previous, leafHash, leaf)
		}
	}
	if hash = proof.BucketHash(d.tags, chain); learner != nil {
		learner.AddBucket(hash, d.tags, chain)
	}
	return hash, len(rest) == 0
}

// climb goes up from the end of the siblings, and returns the root. It tells learner as hashBucket does.
func (d *Descent) climb(hash proof.Hash, learner *Preimages) proof.Hash {
	for depth := d.depth() - 1; depth >= proof.TopDepth; depth-- {
		pair := [2]proof.Hash{hash, hash}
		pair[1-d.id.Bit(depth)] = proof.Hash(d.siblings[(depth-proof.TopDepth)*proof.HashSize:])
		if hash = proof.NodeHash(pair[0], pair[1]); learner != nil {
			learner.AddNode(hash, pair[0], pair[1])
		}
	}
	return hash
}
