//go:build !purego

package x25519

import (
	"fmt"
	"math/big"
	"os"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/sigcheck/edwards"
)

// TestMain runs everything on each set of kernels that this processor has.
func TestMain(m *testing.M) {
	code := m.Run()
	if code == 0 && edwards.IFMA {
		fmt.Println("again with AVX2")
		edwards.IFMA = false
		code = m.Run()
	}
	os.Exit(code)
}

// Random exchanges almost never end near p or 2^255, where the last reduction could go wrong.
func TestBytesIsTheLeastResidue(t *testing.T) {
	p := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	values := []uint64{0, 1, limbMask - 38, limbMask - 19, limbMask - 18, limbMask - 1, limbMask, limbMask + 1, 2*limbMask + 1}
	for n := range 9 * 9 * 9 * 9 * 9 {
		var e element
		want := new(big.Int)
		for i := 4; i >= 0; i, n = i-1, n/9 {
			e[i][0] = values[n%9]
			want.Lsh(want, limbBits).Add(want, new(big.Int).SetUint64(e[i][0]))
		}
		var got Point
		e.bytes(0, &got)
		slices.Reverse(got[:])
		if new(big.Int).SetBytes(got[:]).Cmp(want.Mod(want, p)) != 0 {
			t.Fatalf("limbs %x give %x, want %x", e, got, want)
		}
	}
}
