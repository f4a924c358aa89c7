package history

import (
	"fmt"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// Consistency returns the short proof that round to descends from round from.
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
	c.Path, err = chain.HistoryPath(earlier.Block, to, func(round uint64) (chain.Block, error) {
		rec, err := s.read(v, round)
		return rec.Block, err
	})
	if err != nil {
		return proof.Consistency{}, err
	}
	return c, nil
}
