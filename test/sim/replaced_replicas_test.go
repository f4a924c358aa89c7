package sim

import (
	"maps"
	"slices"
	"testing"
	"time"
)

// The seat and the third replica go back as soon as the moved one has helped to accept a spend.
func TestASpendThatAMovedReplicaHasJustAcceptedOutlastsTwoRestores(t *testing.T) {
	t.Parallel()
	for seed := uint64(MovedHolders + 1); seed <= MovedHolders+10; seed++ {
		p := newPlan(seed)
		p.planOldSide(func(s *oldSide) {
			settled := s.Elapsed() + time.Second
			s.moveHolderUntil(func() bool {
				return slices.ContainsFunc(slices.Collect(maps.Values(s.spends.accepted)), func(at time.Duration) bool { return at > settled })
			})
		})
		if result := play(seed, p, nil, false); result.Check != "" {
			t.Errorf("seed %d: %s: %s", seed, result.Check, result.Detail)
		}
	}
}
