package main

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// costSettle outlasts the handshakes and the first archiving that follow a start, or the start of a load.
const costSettle = 8 * time.Second

// cost measures only within the steady part of each state, so that the bench's own start and end do not count.
func cost(ctx context.Context, n *network) error {
	window := n.duration
	measure := func(from time.Time) (all float64, byRole string) {
		_ = sleep(ctx, time.Until(from)+costSettle) // if ctx has ended, bench says so
		began, before, cores := time.Now(), n.serversSeconds(), n.meterCores()
		_ = sleep(ctx, window)
		return (n.serversSeconds() - before) / time.Since(began).Seconds(), cores(0)
	}
	all, byRole := measure(time.Now())
	fmt.Printf("cost when idle: %.2f cores in all; %s\n", all, byRole)

	var measuring sync.WaitGroup
	start := time.Now().Add(connectTime)
	measuring.Go(func() { all, byRole = measure(start) })
	f, err := n.bench(ctx, n.rate, "--start", start.Format(time.RFC3339Nano), "--duration", (costSettle + window).String())
	measuring.Wait()
	if err == nil {
		fmt.Printf("cost at %d/s: %.2f cores in all, %.0f µs for each spend offered; %s; %s\n", n.rate, all, all*1e6/float64(n.rate), byRole, f.waits())
	}
	return err
}

func (n *network) serversSeconds() (all float64) {
	for _, name := range n.nodes("") {
		all += n.cpuSeconds(name)
	}
	return all
}
