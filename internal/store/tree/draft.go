package tree

import (
	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// A draft is the change that a round's earlier steps have made to a subtree, or
// nil if there is none. A step adds to it at a cost that follows the step's size,
// so that the finished round is one layer however many steps it took.

// has reports whether the draft has inserted an ID.
func (c *change) has(id *proof.Hash) bool {
	if c == nil {
		return false
	}
	start, end := c.under(&insert.Position{Start: *id, Depth: 8 * proof.HashSize})
	return end > start
}

// without returns the bucket on an ID's path as it would be without the draft's
// leaves, which are its last, and how many of those there are.
func (c *change) without(f found, id *proof.Hash) (_ found, earlier int) {
	if c == nil {
		return f, 0
	}
	at := insert.At(id, f.depth)
	if start, end := c.under(&at); end > start {
		earlier = min(end-start, f.count()) // more only if memory is damaged, which the walk finds
		f.tags, f.chain = f.tags[:len(f.tags)-earlier*proof.TagSize], &c.previous[start]
	}
	return f, earlier
}

// grown returns the layer with a step's records added, whose refs allow for
// their coming after its own. Those that they replace stay behind, unused.
func (l layer) grown(records arena, root ref) layer {
	a := append(l.arena, records...) //nolint:gocritic // the layer is used up
	root = a.graft(root, l.root)
	return layer{a, root}
}

// graft hangs what a step left alone under its records, and returns the record
// that now stands for both.
func (a *arena) graft(step, draft ref) ref {
	switch {
	case step == absent:
		return draft
	case step.isNode() && draft.isNode():
		left := a.graft(a.child(step, 0), a.child(draft, 0))
		right := a.graft(a.child(step, 1), a.child(draft, 1))
		a.setChildren(step, left, right)
	case step.isTail() && draft&bucketKind != 0: // the layers below may have no such bucket
		count := a.count(step)
		whole := makeRef(a.extend(bucketSize(count)), bucketKind)
		copy((*a)[whole.offset():], a.record(draft))
		*a.hash(whole) = *a.hash(step)
		a.setTags(whole, count, a.tags(step))
		return whole
	}
	return step
}
