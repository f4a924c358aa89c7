//go:build !purego && !race

package sigcheck

import (
	"testing"

	"keelstone.example/keelstone/proof"
)

func TestVectorsAllocateNothing(t *testing.T) {
	if !Vectorised {
		t.Skip("this processor has no AVX-512 IFMA")
	}
	spends := newMaker(20).honest(300, 0.2)
	spends[200] = forged(spends[200])
	flat, ids, ok := flatten(spends), make([]proof.Hash, len(spends)), make([]bool, len(spends))
	if n := testing.AllocsPerRun(20, func() { Spends(network, flat, ids, ok) }); n != 0 {
		t.Errorf("%v allocations a call", n)
	}
}
