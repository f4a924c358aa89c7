package admit

import (
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

// A state that pending missed would be logged twice, and one that it made up would wait for another's fate.
func TestPendingTellsApartStatesThatShareAKey(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var ids []proof.Hash
	for i := range byte(40) {
		ids = append(ids, proof.Hash{0: i, proof.HashSize - 1: i % 5})
	}
	p, want := newPending(), map[proof.Hash]slot{}
	var batches []*batch
	for range 5000 {
		if len(batches) > rng.IntN(12) {
			i := rng.IntN(len(batches))
			p.forget(batches[i])
			for id, first := range want {
				if first.batch == batches[i] {
					delete(want, id)
				}
			}
			batches = slices.Delete(batches, i, i+1)
		} else {
			b := &batch{Entry: new(ledger.Entry)}
			for index, pick := range rng.Perm(len(ids))[:rng.IntN(8)] {
				b.Leaves = append(b.Leaves, proof.Leaf{ID: ids[pick]})
				p.add(b, index)
				want[ids[pick]] = slot{b, index}
			}
			batches = append(batches, b)
		}
		for _, id := range ids {
			if got, ok := p.find(id); got != want[id] || ok != (got.batch != nil) {
				t.Fatalf("state %s is at %v, want %v", id, got, want[id])
			}
		}
		if p.len() != len(want) || len(p.batches) > len(batches) {
			t.Fatalf("it holds %d states of %d batches, want %d of %d", p.len(), len(p.batches), len(want), len(batches))
		}
	}
}
