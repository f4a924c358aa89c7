//go:build !purego

package hashbatch

import "testing"

// The other tests take the widest path that this processor has.
func TestNarrowerPathsMatchProof(t *testing.T) {
	defer func(v, e bool) { vectored, extended = v, e }(vectored, extended)
	for _, path := range []*bool{&vectored, &extended} {
		*path = false
		checkEveryWidth(t)
		TestStateIDsMatchProof(t)
		TestRootIsThatOfPackageProof(t)
	}
}
