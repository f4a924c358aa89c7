// Package carry proves a state in a recent round with no tree, from the witnesses of the last rounds. It starts from the step
// that spent the state, or else from an earlier proof. A seat does this for a gateway whose spend's shard is down.
//
// Nothing here is trusted. The result is the branch of an ordinary state proof, which the gateway
// and then the client verify against the later round's certificate.
package carry

import (
	"bytes"
	"slices"

	"keelstone.example/keelstone/internal/crypto/branch"
	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// Part is a piece of one step of a slice, which has passed its check.
type Part struct {
	Slice       Slice
	Step        uint8
	CameIn      uint64 // the newest certified round when it was checked
	First, Last uint8  // its subtrees
	Leaves      []proof.Leaf
	Witness     []byte
}

// Size returns the bytes that a part holds.
func (p Part) Size() int { return len(p.Witness) + len(p.Leaves)*proof.LeafSize }

// Slice names one attempt at a round. It may never have been certified.
type Slice struct {
	Round, Build uint64
	Leader       string
}

// Ask is for a state's branch.
type Ask struct {
	ID   proof.Hash
	From branch.Branch // in an earlier round, if one is known
	To   proof.Hash    // the root of its subtree that is wanted
}

// subtreesAtOnce bounds memory, as a replayed witness takes several times its bytes.
const subtreesAtOnce = 16

// Carry returns the branch for each ask. That is nil if a step that it needs is missing, or if no step
// has spent the state and it has no true branch to start from.
func Carry(shape proof.Shape, parts []Part, asks []Ask) []branch.Branch {
	var groups [proof.Subtrees / subtreesAtOnce][]int
	spent := spentIn(parts, asks)
	for i, a := range asks {
		if group := &groups[a.ID[0]/subtreesAtOnce]; len(a.From) > 0 || spent[a.ID] {
			*group = append(*group, i)
		}
	}
	carried, kept, walker := make([]branch.Branch, len(asks)), bySlice(parts), insert.NewWalker(shape)
	defer walker.Release()
	for _, group := range groups {
		h := &history{walker: walker, unread: kept, byAfter: map[version]*change{}}
		for _, i := range group {
			h.wanted[asks[i].ID[0]] = true
		}
		for _, i := range group {
			carried[i] = h.carry(shape, asks[i])
		}
	}
	return carried
}

// spentIn says whether some part has the state of each ask that has no branch. That costs far less than a replay.
func spentIn(parts []Part, asks []Ask) map[proof.Hash]bool {
	spent := map[proof.Hash]bool{}
	var wanted [proof.Subtrees]bool
	for _, a := range asks {
		if len(a.From) == 0 {
			spent[a.ID], wanted[a.ID[0]] = false, true
		}
	}
	for _, p := range parts {
		if !slices.Contains(wanted[p.First:int(p.Last)+1], true) {
			continue
		}
		for i := range p.Leaves {
			if _, asked := spent[p.Leaves[i].ID]; asked {
				spent[p.Leaves[i].ID] = true
			}
		}
	}
	return spent
}

func (h *history) carry(shape proof.Shape, a Ask) branch.Branch {
	start, err := a.From.Root(shape, a.ID)
	var p path
	var way []*change
	for root := a.To; len(way) == 0 || !way[len(way)-1].adds(a.ID); root = way[len(way)-1].before {
		if err == nil && root == start {
			p = readPath(a.From)
			break
		}
		step := h.leadingTo(version{a.ID[0], root})
		if step == nil {
			return nil
		}
		way = append(way, step)
	}
	for _, step := range slices.Backward(way) {
		p = p.through(step, shape, a.ID)
	}
	return p.encode()
}

// path is a branch in its two halves.
type path struct {
	siblings []proof.Hash
	bucket   []byte // count, tags and opening
}

func readPath(b branch.Branch) path {
	end := 2 + (int(b[1])-proof.TopDepth)*proof.HashSize
	p := path{bucket: b[end:]}
	for sibling := range slices.Chunk(b[2:end], proof.HashSize) {
		p.siblings = append(p.siblings, proof.Hash(sibling))
	}
	return p
}

func (p path) encode() branch.Branch {
	out := append(make([]byte, 0, 2+len(p.siblings)*proof.HashSize+len(p.bucket)), proof.Version, byte(proof.TopDepth+len(p.siblings)))
	for i := range p.siblings {
		out = append(out, p.siblings[i][:]...)
	}
	return append(out, p.bucket...)
}

// through takes a path that leads to a step's before, and returns the one that leads to its after.
// A step that adds the state shows all of its path, so an empty one will do.
func (p path) through(step *change, shape proof.Shape, id proof.Hash) path {
	n := step.after
	for level := 0; n.children[0] != nil; level++ {
		side := id.Bit(proof.TopDepth + level)
		if level == len(p.siblings) {
			p.siblings = append(p.siblings, proof.Hash{})
		}
		p.siblings[level] = n.children[1-side].hash
		n = n.children[side]
	}
	if n.bucket == nil {
		return p
	}
	b, tag := n.bucket, shape.Tag(id)
	if proof.FindTag(b.tags, tag) >= b.hidden {
		p.bucket = proof.AppendStateProof(nil, shape, id, nil, b.tags, b.chain, b.shown)[2:]
		return p
	}
	// The opening starts among the leaves that the witness hid, so the old one gives those.
	// It ends with the earlier steps' leaves, which the step has merged with its own.
	at, opening := insert.At(&id, proof.TopDepth+len(p.siblings)), p.bucket[1+int(p.bucket[0])*proof.TagSize:]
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
