package tree

import (
	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// A draft is the change that a round's earlier steps have made to a subtree, or
// nil if there is none. A step hashes only what it adds, and is then joined to the
// draft, so that the finished round is one layer however many steps it took.

// has reports whether the draft has inserted an ID.
func (c *change) has(id *proof.Hash) bool {
	if c == nil {
		return false
	}
	key := keyOf(id)
	if i := c.search(key); i == len(c.keys) || c.keys[i] != key { // as is usual, and with no look at the leaves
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

// join appends what a step's records and the draft's under them come to, and returns
// the record that stands for both. Those that the step replaces are left out: after
// a round's five steps they would be a third of its memory.
func (a *arena) join(step, draft layer) ref {
	if step.root == absent {
		step, draft = draft, layer{}
	}
	switch {
	case step.root == absent:
		return absent
	case step.root.isNode():
		node := a.appendRecord(step.arena, step.root)
		left := a.join(step.child(0), draft.child(0))
		right := a.join(step.child(1), draft.child(1))
		a.setChildren(node, left, right)
		return node
	case step.root.isTail() && draft.root.isBucket(): // the layers below may have no such bucket
		count := step.arena.count(step.root)
		whole := makeRef(a.extend(bucketSize(count)), bucketKind)
		copy((*a)[whole.offset():], draft.arena.record(draft.root))
		*a.hash(whole) = *step.arena.hash(step.root)
		a.setTags(whole, count, step.arena.tags(step.root))
		return whole
	}
	return a.appendRecord(step.arena, step.root)
}
