package tree

import (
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
	c, err := load(t.shape, round, scan, true, func(id0 byte) bool { return id0 == subtree })
	if err != nil {
		return proof.Hash{}, fmt.Errorf("loading subtree %d: %w", subtree, err)
	}
	t.bases[subtree].replace(c)
	return c.hash, nil
}

// SubtreeRoot returns the root of the subtree that scan gives, and keeps nothing.
func SubtreeRoot(shape proof.Shape, scan Scan) (proof.Hash, error) {
	c, err := load(shape, math.MaxUint64, scan, false, func(byte) bool { return true })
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
	open    []proof.Hash    // the hashes of recorder.open
}

var loaders = sync.Pool{New: func() any { return new(loader) }}

func load(shape proof.Shape, round uint64, scan Scan, keep bool, wanted func(id0 byte) bool) (contents, error) {
	l := loaders.Get().(*loader)
	defer loaders.Put(l)
	l.walker, l.keep, l.built = insert.NewWalker(shape), keep, contents{hash: emptyRoot}
	defer l.walker.Release()
	defer func() { mappedBytes.Add(-l.counted); l.counted = 0 }()
	l.pending, l.open, l.recorder.open = l.pending[:0], l.open[:0], l.recorder.open[:0]
	if keep {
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
	if err != nil {
		l.built.free()
		return contents{}, err
	}
	if len(l.pending) > 0 {
		l.finish()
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
				rest = l.buildPiece(rest)
			}
			l.pending = append(l.pending[:0], rest...)
		}
	}
	return nil
}

func (l *loader) finish() {
	for rest := l.buildPiece(l.pending); l.next.Depth > proof.TopDepth; {
		rest = l.buildPiece(rest)
	}
	l.built.hash = l.open[0]
	if l.keep {
		l.built.root = l.recorder.pop()
		l.built.compact()
	}
}

// buildPiece builds the widest position at next that has at most pieceLeaves
// leaves, and the nodes that it completes. Every position that it passes over
// has more, and so is a node.
func (l *loader) buildPiece(leaves []proof.Leaf) (rest []proof.Leaf) {
	at, w := l.next, l.walker
	for len(leaves) > pieceLeaves && at.Holds(&leaves[pieceLeaves].ID) {
		at.Depth++
	}
	n := at.Count(leaves)
	w.Reset()
	l.recorder.reset(len(l.built.arena))
	hash := w.Build(at, leaves[:n])
	l.next = insert.Widest(at.End())
	for ; at.Depth > proof.TopDepth && at.IsRight(); at.Depth-- {
		hash = w.Join(at.Depth-1, w.Known(&l.open[len(l.open)-1]), hash)
		l.open = l.open[:len(l.open)-1]
	}
	w.Run()
	l.open = append(l.open, *w.Hash(hash))
	fill(l.recorder.arena, l.recorder.blanks, w)
	l.built.reserve(len(l.recorder.arena))
	l.built.arena = append(l.built.arena, l.recorder.arena...)
	l.counted += int64(len(l.recorder.arena))
	mappedBytes.Add(int64(len(l.recorder.arena)))
	return leaves[n:]
}
