// Package carry brings a state proof up to a later round with no tree, from the
// witnesses of the rounds between. A seat does this for a gateway whose spend's shard is down.
//
// Nothing here is trusted. The result is an ordinary state proof, which the gateway
// and then the client verify against the later round's certificate.
package carry

import (
	"bytes"
	"slices"

	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// Part is a piece of one step of a slice, which has passed its check.
type Part struct {
	First, Last uint8 // its subtrees
	Leaves      []proof.Leaf
	Witness     []byte
}

// Size returns the bytes that a part holds.
func (p Part) Size() int { return len(p.Witness) + len(p.Leaves)*proof.LeafSize }

// Slice is the parts of one attempt at a round, earlier steps first. It may never have been certified.
type Slice struct {
	Round uint64
	Parts []Part
}

// Changes is what some slices did to the subtrees.
type Changes struct {
	shape proof.Shape
	// A subtree's root fixes its leaves, so the way back from a certified root passes through no abandoned slice's.
	byAfter map[version]*change
}

type version struct {
	subtree uint8
	root    proof.Hash
}

// change is what one step did to one subtree.
type change struct {
	before  proof.Hash
	after   *node
	earlier []proof.Leaf // of the slice's earlier steps
}

// Replay walks the witnesses of slices again, for the subtrees that are wanted.
func Replay(shape proof.Shape, kept []Slice, wanted *[proof.Subtrees]bool) *Changes {
	c := &Changes{shape: shape, byAfter: map[version]*change{}}
	walker := insert.NewWalker(shape)
	defer walker.Release()
	for _, slice := range kept {
		var earlier [proof.Subtrees][]proof.Leaf
		for _, part := range slice.Parts {
			c.replay(walker, slice.Round, part, &earlier, wanted)
		}
	}
	return c
}

func (c *Changes) replay(walker *insert.Walker, round uint64, part Part, earlier *[proof.Subtrees][]proof.Leaf, wanted *[proof.Subtrees]bool) {
	leaves, witness := part.Leaves, part.Witness[1:]
	for s := int(part.First); s <= int(part.Last); s++ {
		at := insert.Position{Start: proof.Hash{uint8(s)}, Depth: proof.TopDepth}
		added, known := leaves[:at.Count(leaves)], earlier[s]
		leaves = leaves[len(added):]
		if len(added) > 0 { // wanted or not: a later part may have to be walked through this subtree
			earlier[s], _ = insert.Merge(nil, known, added)
		}
		if !slices.Contains(wanted[s:int(part.Last)+1], true) {
			continue
		}
		built := new(recorder)
		walker.Reset()
		walker.Recorder = built
		before, after, rest, err := walker.Walk(at, round-1, known, added, witness)
		if err != nil {
			return
		}
		witness = rest
		if len(added) > 0 && wanted[s] {
			walker.Run()
			c.byAfter[version{uint8(s), *walker.Hash(after)}] = &change{*walker.Hash(before), built.finish(walker), known}
		}
	}
}

// Carry takes a state proof of an earlier round to a later one. It
// returns nil if the proof is malformed, or if a step between the two is missing.
func (c *Changes) Carry(id proof.Hash, stateProof []byte, to *Target) []byte {
	start, err := proof.SubtreeRoot(c.shape, id, stateProof)
	if err != nil {
		return nil
	}
	var way []*change
	for root := to[proof.Subtrees+int(id[0])]; root != start; root = way[len(way)-1].before {
		step := c.byAfter[version{id[0], root}]
		if step == nil {
			return nil
		}
		way = append(way, step)
	}
	p := readPath(stateProof)
	for _, step := range slices.Backward(way) {
		p = p.through(step, c.shape, id)
	}
	copy(p.siblings, to.siblings(id[0]))
	return p.encode()
}

// path is a state proof in its two halves.
type path struct {
	siblings []proof.Hash
	bucket   []byte // count, tags and opening
}

func readPath(stateProof []byte) path {
	depth, _ := proof.StateBucket(stateProof)
	p := path{bucket: stateProof[2+depth*proof.HashSize:]}
	for sibling := range slices.Chunk(stateProof[2:2+depth*proof.HashSize], proof.HashSize) {
		p.siblings = append(p.siblings, proof.Hash(sibling))
	}
	return p
}

func (p path) encode() []byte {
	out := []byte{proof.Version, byte(len(p.siblings))}
	for i := range p.siblings {
		out = append(out, p.siblings[i][:]...)
	}
	return append(out, p.bucket...)
}

// through takes a path that leads to a step's before, and returns the one that leads to its after.
func (p path) through(step *change, shape proof.Shape, id proof.Hash) path {
	n := step.after
	for depth := proof.TopDepth; n != nil && n.bucket == nil; depth++ {
		side := id.Bit(depth)
		if depth == len(p.siblings) { // its bucket has split
			p.siblings = append(p.siblings, proof.Hash{})
		}
		if sibling := n.children[1-side]; sibling != nil {
			p.siblings[depth] = sibling.hash
		}
		n = n.children[side]
	}
	if n == nil {
		return p
	}
	b, tag := n.bucket, shape.Tag(id)
	if proof.FindTag(b.tags, tag) >= b.hidden {
		p.bucket = proof.AppendStateProof(nil, shape, id, nil, b.tags, b.chain, b.shown)[2:]
		return p
	}
	// The opening starts among the leaves that the witness hid, so the old one gives those.
	// It ends with the earlier steps' leaves, which the step has merged with its own.
	at, opening := insert.At(&id, len(p.siblings)), p.bucket[1+int(p.bucket[0])*proof.TagSize:]
	earlier := slices.DeleteFunc(slices.Clone(step.earlier), func(leaf proof.Leaf) bool { return !at.Holds(&leaf.ID) })
	opening = bytes.TrimSuffix(opening, opened(shape, tag, earlier))
	p.bucket = slices.Concat([]byte{byte(len(b.tags) / proof.TagSize)}, b.tags, opening, opened(shape, tag, b.shown))
	return p
}

// opened returns leaves as an opening gives them: in full if they have the tag, and otherwise by their hashes.
func opened(shape proof.Shape, tag uint16, leaves []proof.Leaf) (out []byte) {
	for _, leaf := range leaves {
		if shape.Tag(leaf.ID) == tag {
			out = leaf.Append(out)
		} else {
			hash := proof.LeafHash(leaf)
			out = append(out, hash[:]...)
		}
	}
	return out
}

// Target is the top levels of a round's tree. The children of the hash at i are at 2i and 2i+1.
type Target [2 * proof.Subtrees]proof.Hash

// NewTarget returns the top levels above these roots.
func NewTarget(roots *proof.Roots) *Target {
	t := new(Target)
	copy(t[proof.Subtrees:], roots[:])
	for i := proof.Subtrees - 1; i > 0; i-- {
		t[i] = proof.NodeHash(t[2*i], t[2*i+1])
	}
	return t
}

// siblings returns those on the way from the root to a subtree.
func (t *Target) siblings(subtree uint8) (siblings []proof.Hash) {
	for shift := proof.TopDepth - 1; shift >= 0; shift-- {
		siblings = append(siblings, t[(proof.Subtrees+int(subtree))>>shift^1])
	}
	return siblings
}
