package sim

import "testing"

// A change to the product can take a seed elsewhere. So before a check is required, look for it in the counts of many seeds.
func TestKnownMisses(t *testing.T) {
	for check, seed := range KnownMisses {
		t.Run(check, func(t *testing.T) {
			t.Parallel()
			if n := pass(t, seed).Counts["known/"+check]; n > 0 {
				t.Skipf("EXPECTED TO FAIL, %s: %d times on seed %d", check, n, seed)
			}
			t.Logf("NOW PASSES, %s on seed %d. If simulate counts it on no other, require it, and delete it from the README", check, seed)
		})
	}
}
