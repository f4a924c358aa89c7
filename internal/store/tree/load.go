package tree

import (
	"cmp"
	"fmt"
	"math"
	"sync"

	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// pieceLeaves is the most leaves that loading or auditing hashes in one plan:
// enough buckets to fill the vector lanes, and few enough to stay in cache.
const pieceLeaves = 4096

// Scan calls visit with all the leaves of one subtree, in ID order, in batches
// of any size. visit does not keep a batch.
type Scan = func(visit func([]proof.Leaf) error) error

// Load replaces a subtree with the leaves that scan gives, which are of rounds
// up to round, and returns its root. Different subtrees may load at once.
//
// To repair a running tree, load at the latest certified round, and do not Fold
// a later round until Load returns.
func (t *Tree) Load(subtree uint8, round uint64, scan Scan) (root proof.Hash, err error) {
	c, err := load(t.shape, round, scan, t.empty(subtree), func(id0 byte) bool { return id0 == subtree })
	if err != nil {
		return proof.Hash{}, fmt.Errorf("loading subtree %d: %w", subtree, err)
	}
	t.bases[subtree].replace(c)
	return c.hash, nil
}

// SubtreeRoot returns the root of the subtree that scan gives, and keeps nothing.
func SubtreeRoot(shape proof.Shape, scan Scan) (proof.Hash, error) {
	c, err := load(shape, math.MaxUint64, scan, contents{hash: emptyRoot}, func(byte) bool { return true })
	return c.hash, err
}

// loader builds a subtree from left to right, in pieces.
type loader struct {
	walker   *insert.Walker
	recorder recorder
	keep     bool
	built    contents
	counted  int64 // its share of mappedBytes, until a base takes built over

	next    insert.Position // the widest position that starts after the last piece
	pending []proof.Leaf    // from next on
	open    []branch        // built, with no parent yet, from left to right
}

// branch is a position that is built. Its records wait in the recorder until they are about a zone's worth.
type branch struct {
	hash  proof.Hash
	root  ref
	start int   // of its records in the recorder
	zone  *zone // or where they are now
}

var loaders = sync.Pool{New: func() any { return new(loader) }}

// load fills empty contents or, if they have no sizes, gives them only the hash.
func load(shape proof.Shape, round uint64, scan Scan, empty contents, wanted func(id0 byte) bool) (contents, error) {
	l := loaders.Get().(*loader)
	defer loaders.Put(l)
	l.walker, l.keep, l.built = insert.NewWalker(shape), empty.sizes != nil, empty
	defer l.walker.Release()
	defer func() { mappedBytes.Add(-l.counted); l.counted = 0 }()
	l.pending, l.open, l.recorder.open = l.pending[:0], l.open[:0], l.recorder.open[:0]
	l.recorder.reset()
	if l.keep {
		l.walker.Recorder = &l.recorder
	}

	var subtree insert.Position
	err := scan(func(leaves []proof.Leaf) error {
		if len(leaves) == 0 {
			return nil
		}
		first := &leaves[0].ID
		if len(l.pending) == 0 {
			subtree = insert.At(first, proof.TopDepth)
			l.next = subtree
		} else if !insert.Less(&l.pending[len(l.pending)-1].ID, first) {
			return fmt.Errorf("leaf %s is repeated or out of order", first)
		}
		if !wanted(first[0]) {
			return fmt.Errorf("leaf %s belongs to another subtree", first)
		}
		return l.add(subtree, round, leaves)
	})
	if err == nil && len(l.pending) > 0 {
		err = l.finish()
	}
	if err != nil {
		l.built.free()
		return contents{}, err
	}
	return l.built, nil
}

// add builds the pieces that are known to be complete. It leaves at least one
// leaf pending.
func (l *loader) add(subtree insert.Position, round uint64, leaves []proof.Leaf) error {
	if err := insert.CheckLeaves(subtree, leaves, 0, round); err != nil {
		return err
	}
	for len(leaves) > 0 {
		n := min(len(leaves), 4*pieceLeaves-len(l.pending))
		l.pending, leaves = append(l.pending, leaves[:n]...), leaves[n:]
		if len(l.pending) == 4*pieceLeaves {
			rest := l.pending
			for len(rest) > pieceLeaves {
				n, err := l.buildPiece(rest)
				if err != nil {
					return err
				}
				rest = rest[n:]
			}
			l.pending = append(l.pending[:0], rest...)
		}
	}
	return nil
}

func (l *loader) finish() error {
	for rest, more := l.pending, true; more; more = l.next.Depth > proof.TopDepth {
		n, err := l.buildPiece(rest)
		if err != nil {
			return err
		}
		rest = rest[n:]
	}
	whole := &l.open[0]
	l.built.hash = whole.hash
	if !l.keep {
		return nil
	}
	if err := l.settle(whole); err != nil {
		return err
	}
	l.built.root, l.built.top = whole.root, *whole.zone
	return nil
}

// buildPiece builds the widest position at next that has at most pieceLeaves
// leaves, and the nodes that it completes. Every position that it passes over
// has more, and so is a node. It returns how many leaves it took.
func (l *loader) buildPiece(leaves []proof.Leaf) (n int, err error) {
	at, w, r := l.next, l.walker, &l.recorder
	for len(leaves) > pieceLeaves && at.Holds(&leaves[pieceLeaves].ID) {
		at.Depth++
	}
	n, r.blanks = at.Count(leaves), r.blanks[:0]
	built := branch{start: len(r.arena)}
	w.Reset()
	hash := w.Build(at, leaves[:n])
	w.Run()
	built.hash, l.next = *w.Hash(hash), insert.Widest(at.End())
	if l.keep {
		fill(r.arena, r.blanks, w)
		built.root = r.pop()
	}
	for ; err == nil && at.Depth > proof.TopDepth && at.IsRight(); at.Depth-- {
		built, err = l.join(l.open[len(l.open)-1], built)
		l.open = l.open[:len(l.open)-1]
	}
	l.open = append(l.open, built)
	return n, err
}

func (l *loader) join(left, right branch) (branch, error) {
	r, joined := &l.recorder, branch{hash: proof.NodeHash(left.hash, right.hash), start: left.start}
	switch {
	case !l.keep:
	case left.zone == nil && right.zone == nil && len(r.arena)-left.start <= l.built.sizes.zone:
		joined.root = makeRef(r.arena.extend(nodeSize), nodeKind)
		*r.arena.hash(joined.root) = joined.hash
		r.arena.setChildren(joined.root, left.root, right.root)
	default:
		if err := cmp.Or(l.settle(&left), l.settle(&right)); err != nil {
			return joined, err
		}
		joined.root, joined.zone = l.built.addUpper(left.root, right.root), &zone{halves: &[2]zone{*left.zone, *right.zone}}
		*l.built.arena.hash(joined.root), r.arena = joined.hash, r.arena[:left.start]
	}
	return joined, nil
}

// settle gives a branch a zone, if it has none.
func (l *loader) settle(b *branch) error {
	if b.zone != nil {
		return nil
	}
	c := &l.built
	if len(l.recorder.arena) > c.sizes.arena/32*31-c.used { // the rest is more than padding can take
		return ErrFull
	}
	b.zone = new(zone)
	b.root = c.tidy(b.zone, c.adopt(b.zone, l.recorder.arena, b.root))
	mappedBytes.Add(int64(c.used) - l.counted)
	l.counted = int64(c.used)
	return nil
}
