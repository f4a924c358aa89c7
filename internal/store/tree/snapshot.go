package tree

import (
	"slices"

	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// Stacks and paths up to these sizes need no allocation.
const (
	usualLayers = 8
	usualDepth  = 40
)

// Snapshot is the tree as of one certified round. It never changes.
type Snapshot struct {
	tree        *Tree
	round       uint64
	serial      uint64
	first, last uint8
	top         *top
	rounds      []*round // the recent ones and any not yet folded, oldest first
}

// top is the first eight levels, numbered as a heap from 1. The subtree roots,
// other shards' too, are its second half.
type top [2 * proof.Subtrees]proof.Hash

func (t *top) roots() *proof.Roots { return (*proof.Roots)(t[proof.Subtrees:]) }

// newTop hashes only the paths that differ from old's, which may be nil.
func newTop(old *top, roots *proof.Roots) *top {
	if old != nil && *old.roots() == *roots {
		return old
	}
	t := new(top)
	*t.roots() = *roots
	for i := proof.Subtrees - 1; i > 0; i-- {
		left, right := &t[2*i], &t[2*i+1]
		switch {
		case old != nil && *left == old[2*i] && *right == old[2*i+1]:
			t[i] = old[i]
		case i+1 < proof.Subtrees && *left == t[2*i+2] && *right == t[2*i+3]: // as in an empty tree
			t[i] = t[i+1]
		default:
			t[i] = proof.NodeHash(*left, *right)
		}
	}
	return t
}

func (s *Snapshot) view() view { return view{s, s.rounds, s.top.roots()} }

// Round returns the certified round.
func (s *Snapshot) Round() uint64 { return s.round }

// Peek looks only at memory. Unless clash is set, the state is certainly unspent
// as of this round. full says that inserting it would split its bucket. Where
// Prove would fail before reading, Peek sets both.
func (s *Snapshot) Peek(id proof.Hash) (clash, full bool) {
	v := s.view()
	layers, err := v.lock(make(stack, 0, usualLayers), id[0])
	if err != nil {
		return true, true
	}
	defer v.unlock(id[0])
	f := layers.find(&id, new(tagRoom))
	return insert.HasTag(f.tags, s.tree.shape.Tag(id)), f.count() == s.tree.shape.Capacity(id[0])
}

func (v *view) bucketOf(id *proof.Hash) (bucket, error) {
	layers, err := v.lock(make(stack, 0, usualLayers), id[0])
	if err != nil {
		return bucket{}, err
	}
	defer v.unlock(id[0])
	return layers.find(id, new(tagRoom)).describe(id), nil
}

// Prove appends the proof that a state is spent or unspent as of this round, and
// returns its leaf if it is spent. If neither memory nor batch, which may be nil, is
// enough, the error is ErrNeedsRead. On any error out is dst. A proof of a recent leaf or
// an unspent state allocates nothing, unless its tag clashes with an old leaf's.
func (s *Snapshot) Prove(dst []byte, id proof.Hash, batch *Batch) (out []byte, leaf proof.Leaf, spent bool, err error) {
	v, shape := s.view(), s.tree.shape
	layers, err := v.lock(make(stack, 0, usualLayers), id[0])
	if err != nil {
		return dst, leaf, false, err
	}
	var room tagRoom
	siblings, f := batch.siblingsOf(s, &id)
	if siblings == nil {
		f = layers.find(&id, &room)
	}
	b, tags := f.describe(&id), append(room[:0], f.tags...)
	needed := b.count - proof.FindTag(tags, shape.Tag(id))
	chain, tail, ok := batch.tail(&b, b.count-needed)
	if !ok {
		tail = make([]proof.Leaf, 0, 2)
		if needed > cap(tail) { // rare, so the usual proof does not pay to clear this much
			tail = make([]proof.Leaf, 0, proof.MaxCapacity)
		}
		tail = tail[:needed]
		chain, ok = s.recentTail(&b, tail)
	}
	if !ok {
		if !v.openFromMemory(&b) && !v.openFrom(&b, s.tree.hot.get(b.at)) {
			v.unlock(id[0])
			return dst, leaf, false, ErrNeedsRead
		}
		tail = b.leaves
	}
	if siblings == nil {
		siblings = s.appendSiblings(make([]proof.Hash, 0, usualDepth), layers, &id)
	}
	v.unlock(id[0])

	for i := range tail {
		if tail[i].ID == id {
			leaf, spent = tail[i], true
		}
	}
	return proof.AppendStateProof(dst, shape, id, siblings, tags, chain, tail), leaf, spent, nil
}

// recentTail fills tail with a bucket's last leaves, if they are all recent, and
// returns the chain before them. Otherwise the chain is zero.
func (s *Snapshot) recentTail(b *bucket, tail []proof.Leaf) (chain proof.Hash, ok bool) {
	missing, subtree := len(tail), b.at.Start[0]
	if missing == 0 {
		return b.chain, true
	}
	for i := len(s.rounds) - 1; i >= 0 && s.tree.recent.has(s.rounds[i].number, s.round); i-- {
		c := s.rounds[i].changes[subtree]
		if c == nil {
			continue
		}
		start, end := c.under(&b.at)
		start = max(start, end-missing)
		missing -= end - start
		copy(tail[missing:], c.leaves[start:end])
		if missing > 0 {
			continue
		}
		for _, later := range slices.Backward(s.rounds[i+1:]) {
			if c := later.changes[subtree]; c != nil {
				if chain, ok := c.movedChain(&tail[0].ID); ok {
					return chain, true
				}
			}
		}
		return c.previous[start], true
	}
	return proof.Hash{}, false
}
