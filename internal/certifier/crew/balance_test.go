package crew

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// Leaders measure a seat against the quickest. One that is near, or that lies and checks no
// signature, makes every checker of this seat seem slow. So does a load that is near the limit.
func TestASeatThatSeemsSlowToEveryShardStaysInBalance(t *testing.T) {
	const pulse, checkers = 125 * time.Millisecond, 6
	r := newRig(checkers)
	worst := r.loads()
	for range 3 * time.Minute / pulse {
		for shard, to := range r.routes() {
			if r.Chance(0.2) { // not every step is late
				r.ask(shard, wire.Echo{Laggard: to, Lag: 200 * time.Millisecond})
			}
		}
		if loads := r.loads(); slices.Max(loads) > slices.Max(worst) {
			worst = loads
		}
		r.Run(pulse)
	}
	if even := rigShards / checkers; slices.Max(worst) > even+even/4 {
		t.Errorf("the checkers came to have %v shards, where %d each is even", worst, even)
	}
}
