package sim

import "testing"

// seedsToSearch follow a miss's own, as any change to the product can take that seed elsewhere.
const seedsToSearch = 100

func TestKnownMisses(t *testing.T) {
	for check, first := range KnownMisses {
		t.Run(check, func(t *testing.T) {
			t.Parallel()
			for seed := first; seed < first+seedsToSearch; seed++ {
				if n := pass(t, seed).Counts["known/"+check]; n > 0 {
					t.Skipf("EXPECTED TO FAIL, %s: %d times on seed %d", check, n, seed)
				}
			}
			t.Logf("NOW PASSES, %s on %d seeds. If simulate counts it on no other, require it, and delete it from the known issues", check, seedsToSearch)
		})
	}
}
