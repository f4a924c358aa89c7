package tenure

import (
	"testing"
	"time"
)

// Shard 0 runs, and is all that rounds need. Shard 1 is down, so its split cannot end.
func TestAMovedCertifierWaitsForNoShardThatRoundsDoNotNeed(t *testing.T) {
	r := newRigOf(t, 2)
	r.Split(1, 200)
	moved := r.move(0)
	r.approve(0, r.first[1:4]...)
	r.run(time.Minute)
	r.want(true, "after the move", moved...)
}
