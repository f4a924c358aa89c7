package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/store/tree"
)

const (
	// garbageBudget is the most garbage that may gather between two collections:
	// a few peak rounds' worth of witnesses, spends and proofs.
	garbageBudget = 256 << 20
	// A node with less to do gets room for garbageTime's worth, and at least minGarbage. Otherwise each
	// of a machine's nodes would come to hold the whole budget, which the kernel must first clear.
	garbageTime = 4 * time.Second
	minGarbage  = 32 << 20
	paceEvery   = 250 * time.Millisecond
	// outsideGo is the part of a memory cap kept for what neither Go's runtime nor
	// the tree counts: the program, page tables, and the log's unsynced pages.
	outsideGo = 96 << 20
	limitStep = 16 << 20
	// minHeap is the Go runtime's own floor, which it scales by the percentage too.
	minHeap = 4 << 20
)

// strained is set while the live heap leaves the collector little room under the cap.
var strained atomic.Bool

// paceCollector keeps the room for garbage in step with the load until ctx ends. Go's default
// makes it equal to the live heap. Nodes keep little and pass on much, so they
// would collect many times a round. It also keeps a capped aggregator's heap
// within what its tree leaves of the cap. GOGC in the environment turns off the
// first, but never the second.
func paceCollector(ctx context.Context, role roster.Role, memoryCap int64) {
	paced := os.Getenv("GOGC") == ""
	var percent, limit int64
	var garbage garbageGauge
	for range loop.Ticks(ctx, paceEvery) {
		// The leaf stores' memory grows with the tree, and is cheap to collect. So it earns no room for garbage.
		live, stored := liveHeap(), leafstore.HeapBytes()
		if role.HoldsShard() && memoryCap > 0 {
			// Near the cap, the runtime collects sooner and gives pages back.
			if want := max(memoryCap-min(outsideGo, memoryCap/4)-tree.MappedBytes(), minHeap); want < limit || want > limit+limitStep {
				limit = want - limitStep/2
				debug.SetMemoryLimit(max(limit, minHeap))
			}
			// The last collection counted all that was allocated while it ran, and an idle heap
			// is never collected. So a heap that looks full is measured again.
			tight := limit - (limit-min(stored, limit)/2)/8 // the runtime itself keeps back a share of all the heap
			if live > tight {
				runtime.GC()
				live = liveHeap()
			}
			strained.Store(live > tight)
		}
		// Setting it stops the world, so small changes are not worth it.
		if want := garbagePercent(role, live, strangersBytes()+stored, garbage.room(allocated())); paced && (4*want < 3*percent || 3*want > 4*percent) {
			percent = want
			debug.SetGCPercent(int(percent))
		}
	}
}

// liveHeap returns what the last collection found in use.
func liveHeap() int64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(sample)
	return max(int64(sample[0].Value.Uint64()+sample[1].Value.Uint64()), minHeap)
}

func allocated() int64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// garbageGauge follows a rise in allocation at once, and a fall over about a minute.
type garbageGauge struct{ allocated, wanted int64 }

// room takes the bytes allocated so far, every paceEvery.
func (g *garbageGauge) room(allocated int64) int64 {
	if g.allocated != 0 {
		g.wanted = min(max(g.wanted-g.wanted/128, (allocated-g.allocated)*int64(garbageTime/paceEvery)), garbageBudget)
	}
	g.allocated = allocated
	return max(g.wanted, minGarbage)
}

// garbagePercent is the room for garbage, in percent of the live heap. A gateway's
// heap is the calls that wait for a round, and they all turn to garbage with it: at 100
// it would scan their stacks in every round, just as they wake. What strangers hold
// is inert, and earns no room, or a flood with no token would take five times what it is allowed.
func garbagePercent(role roster.Role, live, inert, least int64) int64 {
	room := live - inert
	if role == roster.Gateway {
		room *= 4
	}
	return max(1, 100*max(room, least)/live)
}

// servingGateway is this process's gateway, if it has started one.
var servingGateway atomic.Pointer[gateway.Gateway]

func strangersBytes() int64 {
	if g := servingGateway.Load(); g != nil {
		return g.StrangersBytes()
	}
	return 0
}
