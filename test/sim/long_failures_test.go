package sim

import (
	"testing"
	"time"

	"keelstone.example/keelstone/test/quick"
)

func TestTenMinutesOfFailedCertificationFillNoSeat(t *testing.T) {
	quick.Skip(t)
	t.Parallel()
	const seed = LongFailures + 4 // no round is prepared, so every ballot has the slices built again, and the archive is down
	p := newPlan(seed)
	p.planLongFailure(seed, 10*time.Minute)
	if result := play(seed, p, nil, false); result.Check != "" {
		t.Fatalf("%s: %s", result.Check, result.Detail)
	}
}
