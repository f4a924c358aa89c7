package chain

import (
	"math/bits"

	"keelstone.example/keelstone/proof"
)

// HistoryPath returns the path that proves from to be an ancestor of a later round.
// No hashes are stored for it: each one is in some round's frontier, or follows
// from one, so it reads at most one round between the two for each level of the
// history tree. It verifies nothing.
func HistoryPath(from Block, to uint64, read func(round uint64) (Block, error)) (path []proof.Hash, err error) {
	index, left := from.Header.Round, from.Frontier
	if index == to {
		return nil, nil
	}
	for level := range bits.Len64(to - 1) {
		start := (index>>level ^ 1) << level // the first round under the sibling
		switch {
		case start < index:
			path, left = append(path, left[len(left)-1]), left[:len(left)-1]
		case start < to:
			last, err := read(min(start+1<<level, to) - 1)
			if err != nil {
				return nil, err
			}
			path = append(path, last.historySince(start))
		}
	}
	return path, nil
}

// historySince returns the history tree's hash over the rounds from start to b, which
// must be one of its nodes. That is b's leaf, folded into the part of its frontier
// that lies at or after start.
func (b Block) historySince(start uint64) proof.Hash {
	inside := b.Frontier[bits.OnesCount64(start):len(b.Frontier):len(b.Frontier)]
	return proof.HistoryRoot(append(inside, proof.HistoryLeaf(b.Header.Hash())))
}
