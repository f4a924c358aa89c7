package shard

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// absencesFor has some spends accepted in quick waves, and counts the absence proofs that were sent by then.
func absencesFor(t *testing.T, spends int) int {
	n, states := newNetwork(t, 1), map[proof.Hash]bool{}
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.Absences); ok {
			for id := range wire.StateProofs(m.Data) {
				states[id] = true
			}
		}
	}
	for wave := range slices.Chunk(n.fresh(spends), wire.MaxEntrySpends) {
		n.await("they are accepted", n.submit(wave...), accepted)
	}
	return len(states)
}

func TestAnAbsenceProofGoesAheadOfEachAcceptance(t *testing.T) {
	if got := absencesFor(t, 100); got != 100 {
		t.Fatalf("100 spends were accepted with %d", got)
	}
}
