package bench

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/sys/hugeheap"
)

const (
	// With single calls the heap is mostly waiting calls. A collection scans all their
	// stacks, which delays answers by 50 to 200 ms, so it must be rare.
	heapGrowth = 4 // times what is live, between collections
	// A ballast counts as live and takes no memory. This much for each call a second
	// puts collections about 7 s apart.
	ballastPerCall = 48 << 10
	maxBallast     = 640 << 20

	warmBlock, warmPerCore = 16 << 20, 1 << 30
	// Streams use about warmPerSpend for each spend a second.
	warmPerSpend, maxWarmForStreams = 32 << 10, 2<<30 - 1
	// connectTime is left between warming the heap and a given start.
	connectTime = 3 * time.Second
)

// PrepareHeap sets the process up for a run, and returns what undoes that. It leaves
// the collector alone if GOGC is set. See journal/bench-phones.md.
func PrepareHeap(c Config) (undo func()) {
	peak, _ := c.peakRate()
	calls := peak * min(c.CallShare+c.PhoneShare, 1)
	if calls == 0 || os.Getenv("GOGC") != "" {
		hugeheap.Reserve()
		if !c.Start.IsZero() {
			warm(int(min(peak*warmPerSpend, maxWarmForStreams)), c.Start)
		}
		return func() {}
	}
	ballast := make([]byte, int(min(calls*ballastPerCall, maxBallast)))
	percent := debug.SetGCPercent(100 * heapGrowth)
	hugeheap.Reserve()
	used := len(ballast) * (heapGrowth + 1)
	if !c.Start.IsZero() { // there is time to allow for the waiting calls too, which take about as much as a full ballast
		used = max(used, min(2*used, warmPerCore*runtime.GOMAXPROCS(0)))
	}
	warm(used, c.Start)
	return func() {
		debug.SetGCPercent(percent)
		runtime.KeepAlive(ballast)
	}
}

// warm touches the memory that the run will use. On a virtual machine the first touch
// is slow enough to take a fifth of bench's time, just when it is busiest.
func warm(bytes int, start time.Time) {
	blocks, workers := make([][]byte, bytes/warmBlock), runtime.GOMAXPROCS(0)
	var group sync.WaitGroup
	for first := range workers {
		group.Go(func() {
			for i := first; i < len(blocks) && (start.IsZero() || time.Until(start) > connectTime); i += workers {
				blocks[i] = make([]byte, warmBlock)
				for at, page := 0, os.Getpagesize(); at < warmBlock; at += page {
					blocks[i][at] = 1
				}
			}
		})
	}
	group.Wait()
	clear(blocks)
	runtime.GC()
}
