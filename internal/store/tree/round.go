package tree

import (
	"encoding/binary"
	"slices"
	"sort"
	"sync/atomic"

	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// round is what one round changes. It does not point at its parent, so keeping
// it keeps no history alive.
type round struct {
	number         uint64
	serial, parent uint64
	changes        [proof.Subtrees]*change // nil where nothing was inserted
	clashes        []*bucket               // in ID order; a new leaf's proof starts at the old one
	openedBytes    int                     // what its overlay keeps for Opened
	folded         atomic.Bool
}

// maxClashLeaves bounds the clashing buckets that a round keeps, to 4.5 MiB: over
// ten times what 150,000 random IDs need. Proofs in the others may need a read.
const maxClashLeaves = 1 << 16

// keepClashes adds to those of earlier steps, whose buckets can only have split since.
func (r *round) keepClashes(opened []*bucket) {
	kept, added := 0, []*bucket(nil)
	for _, b := range r.clashes {
		kept += b.count
	}
	for _, b := range opened {
		if b.clash && kept+b.count <= maxClashLeaves && r.clashOver(&b.at) == nil {
			added, kept = append(added, b), kept+b.count
		}
	}
	r.clashes = slices.Concat(r.clashes, added)
	slices.SortFunc(r.clashes, func(x, y *bucket) int { return x.at.Start.Compare(y.at.Start) })
}

// clashOver returns the leaves that the round found at or above a position.
func (r *round) clashOver(at *insert.Position) []proof.Leaf {
	i := sort.Search(len(r.clashes), func(i int) bool { return insert.Less(&at.Start, &r.clashes[i].at.Start) })
	if i == 0 || r.clashes[i-1].at.Depth > at.Depth || !r.clashes[i-1].at.Holds(&at.Start) {
		return nil
	}
	return r.clashes[i-1].leaves
}

// change is what one round does to one subtree. Only layer ever changes.
type change struct {
	before, after proof.Hash
	layer         layer // zero once folded

	// What proofs of recent leaves need.
	leaves   []proof.Leaf // in ID order
	keys     []uint32     // their keyOf, which is far less memory to search
	previous []proof.Hash // the chain before each
	moved    []movedLeaf  // in ID order

	opened []insert.Position // what the cache need not keep after the fold
}

// movedLeaf is a recent leaf whose bucket a later round built again.
type movedLeaf struct {
	id, previous proof.Hash
}

// keyOf returns the 32 bits of an ID that follow its subtree.
func keyOf(id *proof.Hash) uint32 { return binary.BigEndian.Uint32(id[1:]) }

// search returns how many keys are less than one. Random IDs lie near where
// their key suggests, so it looks there first.
func (c *change) search(key uint32) int {
	const reach = 32
	guess := int(uint64(key) * uint64(len(c.keys)) >> 32)
	low, high := max(guess-reach, 0), min(guess+reach, len(c.keys))
	before := low > 0 && c.keys[low-1] >= key
	after := high < len(c.keys) && c.keys[high] < key
	if before || after {
		low, high = 0, len(c.keys)
	}
	i, _ := slices.BinarySearch(c.keys[low:high], key)
	return low + i
}

// under returns the bounds of the leaves at a position.
func (c *change) under(at *insert.Position) (start, end int) {
	key := keyOf(&at.Start)
	start = c.search(key)
	if bits := at.Depth - proof.TopDepth; bits <= 32 {
		for end = start; end < len(c.keys) && uint64(c.keys[end]^key)>>(32-bits) == 0; {
			end++
		}
		return start, end
	}
	start, _ = slices.BinarySearchFunc(c.leaves, at.Start, func(leaf proof.Leaf, id proof.Hash) int { return leaf.ID.Compare(id) })
	return start, start + at.Count(c.leaves[start:])
}

// movedChain returns the chain before an earlier round's leaf, if this round moved it.
func (c *change) movedChain(id *proof.Hash) (proof.Hash, bool) {
	i, ok := slices.BinarySearchFunc(c.moved, movedLeaf{id: *id}, compareMoved)
	if !ok {
		return proof.Hash{}, false
	}
	return c.moved[i].previous, true
}

func compareMoved(a, b movedLeaf) int { return a.id.Compare(b.id) }

// view is one version of the tree: a snapshot, and any rounds built on it.
type view struct {
	snapshot *Snapshot
	rounds   []*round // consecutive, oldest first
	roots    *proof.Roots
}

// lock appends a subtree's layers to dst. Unless it fails, they may be read
// until unlock.
func (v *view) lock(dst stack, subtree uint8) (stack, error) {
	s := v.snapshot
	if subtree < s.first || subtree > s.last {
		return nil, ErrOutOfRange
	}
	s.tree.bases[subtree].mu.RLock()
	if layers, ok := v.layers(dst, subtree); ok {
		return layers, nil
	}
	v.unlock(subtree)
	if s.tree.latest.Load() != s {
		return nil, ErrStale
	}
	return nil, &DamageError{subtree}
}

func (v *view) unlock(subtree uint8) { v.snapshot.tree.bases[subtree].mu.RUnlock() }

// layers works back from the view's root to the base, whose lock is held.
func (v *view) layers(dst stack, subtree uint8) (_ stack, ok bool) {
	b, want := &v.snapshot.tree.bases[subtree], &v.roots[subtree]
	for i := len(v.rounds) - 1; *want != b.hash; i-- {
		if i < 0 {
			return nil, false
		}
		if c := v.rounds[i].changes[subtree]; c != nil {
			if c.layer.root == absent || c.after != *want {
				return nil, false
			}
			dst, want = append(dst, c.layer), &c.before
		}
	}
	return append(dst, b.layer()), true
}
