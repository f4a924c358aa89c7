//go:build !purego

package hashbatch

import "testing"

func TestPortablePathMatchesProof(t *testing.T) {
	if !vectored {
		t.Skip("this processor lacks AVX-512, so the other tests took the portable path")
	}
	vectored = false
	defer func() { vectored = true }()
	checkEveryWidth(t)
}
