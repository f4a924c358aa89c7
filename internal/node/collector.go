package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"keelstone.example/keelstone/internal/roster"
)

const (
	// garbageBudget is the garbage that may gather between two collections:
	// a few peak rounds' worth of witnesses, spends and proofs.
	garbageBudget = 256 << 20
	// A capped aggregator gives garbage at most this share of its cap.
	garbageShareOfCap = 16
	// minHeap is the Go runtime's own floor, which it scales by the percentage too.
	minHeap = 4 << 20
)

// paceCollector keeps the room for garbage constant until ctx ends. Go's default
// makes it equal to the live heap. Nodes keep little and pass on much, so they
// would collect many times a round; and a capped aggregator whose heap does
// grow cannot afford to double it. GOGC in the environment turns this off.
func paceCollector(ctx context.Context, role roster.Role, memoryCap int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	budget, floor := int64(garbageBudget), int64(100)
	if role == roster.Aggregator && memoryCap > 0 {
		budget, floor = min(budget, memoryCap/garbageShareOfCap), 20
	}
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	var percent int64
	for tick := time.Tick(200 * time.Millisecond); ctx.Err() == nil; <-tick {
		metrics.Read(sample)
		live := max(int64(sample[0].Value.Uint64()+sample[1].Value.Uint64()), minHeap)
		// Setting it stops the world, so small changes are not worth it.
		if want := max(100*budget/live, floor); 4*want < 3*percent || 3*want > 4*percent {
			percent = want
			debug.SetGCPercent(int(percent))
		}
	}
}
