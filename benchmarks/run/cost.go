package main

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// costSettle outlasts the handshakes and the first archiving that follow a start, or the start of a load.
const costSettle = 8 * time.Second

func cost(ctx context.Context, n *network) error {
	all, byRole := n.steadyCores(ctx, "", time.Now())
	fmt.Printf("cost when idle: %.2f cores in all; %s\n", all, byRole)

	var measuring sync.WaitGroup
	start := time.Now().Add(connectTime)
	measuring.Go(func() { all, byRole = n.steadyCores(ctx, "", start) })
	f, err := n.bench(ctx, n.rate, "--start", start.Format(time.RFC3339Nano), "--duration", (costSettle + n.duration).String())
	measuring.Wait()
	if err == nil {
		fmt.Printf("cost at %d/s: %.2f cores in all, %.0f µs for each spend offered; %s; %s\n", n.rate, all, all*1e6/float64(n.rate), byRole, f.waits())
	}
	return err
}

// steadyCores returns the cores used by the nodes with this prefix, and by each role. It measures only the
// steady part of a state that begins at from, so that the bench's own start and end do not count.
func (n *network) steadyCores(ctx context.Context, prefix string, from time.Time) (cores float64, byRole string) {
	used := func() (seconds float64) {
		for _, name := range n.nodes(prefix) {
			seconds += n.cpuSeconds(name)
		}
		return seconds
	}
	_ = sleep(ctx, time.Until(from)+costSettle) // if ctx has ended, bench says so
	began, before, meter := time.Now(), used(), n.meterCores()
	_ = sleep(ctx, n.duration)
	return (used() - before) / time.Since(began).Seconds(), meter(0)
}
