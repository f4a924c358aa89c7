package node

import (
	"context"
	"math"
	"os"
	"runtime/metrics"
	"slices"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/sys/parallel"
)

// While Go has an idle thread, it wakes that whenever one goroutine hands work to another, and a
// message passes through three. On a lightly loaded node that is a fifth of the processor time.
// So a node runs few threads until it needs more. journal/a-quiet-network.md and journal/threads-for-the-close.md have the figures.

const (
	// threadsEvery is a period at which replicas wake anyway.
	threadsEvery = 125 * time.Millisecond
	// keepThreads spans several rounds, since most work comes as one closes.
	keepThreads = 5 * time.Second
	allThreads  = math.MaxInt
	// countCoresEvery is long because a count may stop the world twice.
	countCoresEvery = 3 * time.Second
	// A change waits for the collector to finish, which on one thread and a large heap would take seconds.
	maxScanned = 32 << 20
)

// gears gives the most processor time in one period for each number of threads. If all
// that work came at once, the last of it would wait 25 ms at most.
var gears = [...]struct {
	threads int
	upTo    time.Duration
}{{1, 25 * time.Millisecond}, {4, 100 * time.Millisecond}}

// gearbox holds what each recent period needed, the newest first.
type gearbox struct {
	round time.Duration
	needs [keepThreads / threadsEvery]time.Duration
}

// shift takes one period's need, and returns the threads for the next. A busy node keeps them all.
func (b *gearbox) shift(needed time.Duration) (threads int) {
	copy(b.needs[1:], b.needs[:])
	b.needs[0] = needed
	if threadsFor(slices.Max(b.needs[:])) == allThreads {
		return allThreads
	}
	// The next may need as much as this one, or as the same part of any recent round, which may straddle two periods.
	for ago := max(b.round, threadsEvery); ago <= keepThreads; ago += b.round {
		needed = max(needed, b.needs[ago/threadsEvery-1], b.needs[(ago-1)/threadsEvery])
	}
	return threadsFor(needed)
}

func threadsFor(needed time.Duration) int {
	for _, gear := range gears {
		if needed <= gear.upTo {
			return gear.threads
		}
	}
	return allThreads
}

// fitThreads follows the load until ctx ends. GOMAXPROCS in the environment turns it off.
// While it needs more than one thread, it has the cores counted again, as they can change.
func fitThreads(ctx context.Context, round time.Duration, countCores func()) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	defer parallel.UseThreads(allThreads)
	box := gearbox{round: round}
	box.shift(math.MaxInt64)
	used, at := processorTime(), time.Now()
	countedAt := at
	scanned := []metrics.Sample{{Name: "/gc/scan/total:bytes"}}
	for tick := range loop.Ticks(ctx, threadsEvery) {
		usedBefore, before := used, at
		used, at = processorTime(), time.Now()
		// A process that is kept waiting for a core or a page uses little, whatever it needs. This tick is then late.
		needed := max(used-usedBefore, at.Sub(before)-threadsEvery)
		if tick%8 == 0 {
			metrics.Read(scanned)
		}
		if scanned[0].Value.Uint64() > maxScanned {
			needed = math.MaxInt64
		}
		threads := box.shift(needed)
		if threads > 1 && at.Sub(countedAt) >= countCoresEvery {
			countedAt = at
			countCores()
		}
		parallel.UseThreads(threads)
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
