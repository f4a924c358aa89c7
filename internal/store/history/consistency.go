package history

import (
	"fmt"
	"math/bits"

	"keelstone.example/keelstone/proof"
)

// Consistency returns the short proof that round to descends from round from.
// No hashes are stored for it: each one is in some round's frontier, or follows
// from one, so it costs at most one read for each level of the history tree.
func (s *Store) Consistency(from, to uint64) (proof.Consistency, error) {
	if from > to {
		return proof.Consistency{}, fmt.Errorf("round %d is after round %d: swap them", from, to)
	}
	v := s.view.Load()
	later, err := s.read(v, to)
	if err != nil {
		return proof.Consistency{}, err
	}
	earlier, err := s.read(v, from)
	if err != nil {
		return proof.Consistency{}, err
	}
	c := proof.Consistency{From: earlier.Header, To: later.Checkpoint()}
	if from == to {
		return c, nil
	}
	left := earlier.Frontier
	for level := range bits.Len64(to - 1) {
		start := (from>>level ^ 1) << level // the first round under the sibling
		switch {
		case start < from:
			c.Path, left = append(c.Path, left[len(left)-1]), left[:len(left)-1]
		case start < to:
			hash, err := s.subtree(v, start, min(start+1<<level, to))
			if err != nil {
				return proof.Consistency{}, err
			}
			c.Path = append(c.Path, hash)
		}
	}
	return c, nil
}

// subtree returns the history tree's hash over rounds start to end-1, which
// must be one of its nodes. That is the last round's leaf, folded into the part
// of its frontier that lies at or after start.
func (s *Store) subtree(v *view, start, end uint64) (proof.Hash, error) {
	last, err := s.read(v, end-1)
	if err != nil {
		return proof.Hash{}, err
	}
	inside := last.Frontier[bits.OnesCount64(start):len(last.Frontier):len(last.Frontier)]
	return proof.HistoryRoot(append(inside, proof.HistoryLeaf(last.Header.Hash()))), nil
}
