//go:build !purego && !race

package sigcheck

import (
	"testing"

	"keelstone.example/keelstone/internal/crypto/sigcheck/edwards"
	"keelstone.example/keelstone/proof"
)

func TestVectorsAllocateNothing(t *testing.T) {
	if !edwards.Supported {
		t.Skip("this processor has no AVX2")
	}
	spends := newMaker(20).honest(300, 0.2)
	spends[200] = forged(spends[200])
	flat, ids, ok := flatten(spends), make([]proof.Hash, len(spends)), make([]bool, len(spends))
	if n := testing.AllocsPerRun(20, func() { Spends(network, flat, ids, ok) }); n != 0 {
		t.Errorf("%v allocations a call", n)
	}
}
