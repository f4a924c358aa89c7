package dispatch

import (
	"testing"

	"keelstone.example/keelstone/proof"
)

func TestCarriedProofsAreKeptForTwoGenerationsOfBytesOrRounds(t *testing.T) {
	for name, pass := range map[string]func(*carriedProofs){
		"bytes": func(cs *carriedProofs) {
			cs.bytes = maxCarriedBytes - carriedOverhead + 1 // as if many had come
			cs.put(proof.Hash{2, byte(len(cs.older))}, carriedProof{})
		},
		"rounds": func(cs *carriedProofs) { cs.forgetOld(cs.begunIn+17, 16) },
	} {
		cs, id := new(carriedProofs), proof.Hash{1}
		cs.age()
		cs.put(id, carriedProof{})
		for generation, want := range []bool{true, true, false} {
			if _, kept := cs.get(id, nil); kept != want {
				t.Errorf("after %d generations of %s, it is kept: %v", generation, name, kept)
			}
			pass(cs)
		}
	}
}
