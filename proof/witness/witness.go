// Package witness checks that one state tree is another with some leaves added
// and nothing else changed. Check does so for one round, as a certifier does.
// An Auditor does so between any two rounds, in bounded memory.
//
// A witness for a position in the tree is the old tree under it, in pre-order,
// as far as the new leaves reach. The new leaves come separately, in ID order,
// and they alone decide which form is read at each position:
//
//	no new leaf here    hash(32)
//	a node              0xff left right
//	a bucket, closed    count(1) tags(2 x count) chain(32, left out if count is 0)
//	a bucket, opened    count(1) tags(2 x count) leaves(72 x count, in chain order)
//
// A bucket is opened exactly when the new leaves overflow it or one of them has
// a tag that it already holds. A round's witness is a version byte and then the
// witness for each subtree of a range.
//
// docs/witness.md has the audit's pages, and the argument for soundness.
package witness

import (
	"fmt"

	"keelstone.example/keelstone/internal/tree/insert"
	"keelstone.example/keelstone/proof"
)

// Check returns the roots of subtrees first to last before and after a round
// adds leaves, which are in ID order and carry that round. The result means
// something only once the caller has compared before with roots that it trusts.
func Check(shape proof.Shape, first, last uint8, round uint64, leaves []proof.Leaf, w []byte) (before, after []proof.Hash, err error) {
	switch {
	case first > last || round == 0:
		return nil, nil, invalid("witness: round %d cannot change subtrees %d to %d", round, first, last)
	case len(w) == 0 || w[0] != insert.Version:
		return nil, nil, invalid("witness: not of version %d", insert.Version)
	}
	w = w[1:]
	walker := insert.NewWalker(shape)
	defer walker.Release()

	count := int(last-first) + 1
	before, after = make([]proof.Hash, count), make([]proof.Hash, count)
	for i := range count {
		at := insert.Position{Start: proof.Hash{first + uint8(i)}, Depth: proof.TopDepth}
		n := at.Count(leaves)
		if before[i], after[i], w, err = step(walker, at, round-1, round, leaves[:n], w); err != nil {
			return nil, nil, invalid("witness: subtree %d: %v", at.Start[0], err)
		}
		leaves = leaves[n:]
	}
	if len(leaves) > 0 {
		return nil, nil, invalid("witness: leaf %s is out of order or outside subtrees %d to %d", leaves[0].ID, first, last)
	}
	if len(w) > 0 {
		return nil, nil, invalid("witness: %d bytes are left over", len(w))
	}
	return before, after, nil
}

// step takes one position from round from to round to.
func step(walker *insert.Walker, at insert.Position, from, to uint64, leaves []proof.Leaf, w []byte) (before, after proof.Hash, rest []byte, err error) {
	if err := insert.CheckLeaves(at, leaves, from+1, to); err != nil {
		return before, after, nil, err
	}
	walker.Reset()
	b, a, rest, err := walker.Walk(at, from, leaves, w)
	if err != nil {
		return before, after, nil, err
	}
	walker.Run()
	return *walker.Hash(b), *walker.Hash(a), rest, nil
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w %s", proof.ErrInvalid, fmt.Sprintf(format, args...))
}
