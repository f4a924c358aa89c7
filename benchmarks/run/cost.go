package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"syscall"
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
	var sent traffic
	var uncounted error
	measuring.Go(func() { sent, uncounted = n.steadyTraffic(ctx, start) })
	f, err := n.bench(ctx, n.rate, "--start", start.Format(time.RFC3339Nano), "--duration", (costSettle + n.duration).String())
	measuring.Wait()
	if err == nil {
		fmt.Printf("cost at %d/s: %.2f cores in all, %.0f µs for each spend offered; %s; %s\n", n.rate, all, all*1e6/float64(n.rate), byRole, f.waits())
	}
	if err == nil && uncounted == nil {
		fmt.Printf("bytes for each spend offered: %.0f between nodes, %.0f between sites\n", sent.betweenNodes/float64(n.rate), sent.betweenSites/float64(n.rate))
	}
	return errors.Join(err, uncounted)
}

// farCost is cost with 15 ms each way between sites.
func farCost(ctx context.Context, n *network) error {
	if err := n.controlOn("", http.MethodPut, "site.far", `{"duration": "15ms"}`); err != nil {
		return err
	}
	return errors.Join(cost(ctx, n), n.controlOn("", http.MethodDelete, "site.far", ""))
}

// frozenSeats is load, with two seats stopped from its fourth second to its end: the two that have worked hardest, so that they check.
func frozenSeats(ctx context.Context, n *network) error {
	seats, frozen := n.nodes("certifier"), []int{}
	defer func() {
		for _, pid := range frozen {
			_ = syscall.Kill(pid, syscall.SIGCONT) // checkAlive finds one that has died
		}
	}()
	var freezing sync.WaitGroup
	start := time.Now().Add(connectTime)
	freezing.Go(func() {
		_ = sleep(ctx, time.Until(start)+2*time.Second)
		used := map[string]float64{}
		for _, name := range seats {
			used[name] = n.cpuSeconds(name)
		}
		_ = sleep(ctx, time.Second+time.Duration(n.random.Int64N(int64(time.Second))))
		for _, name := range seats {
			used[name] = n.cpuSeconds(name) - used[name]
		}
		slices.SortFunc(seats, func(a, b string) int { return cmp.Compare(used[b], used[a]) })
		for _, name := range seats[:2] {
			if pid := n.pid(name); pid != 0 && syscall.Kill(pid, syscall.SIGSTOP) == nil {
				frozen = append(frozen, pid)
			}
		}
	})
	f, err := n.bench(ctx, n.rate, "--start", start.Format(time.RFC3339Nano), "--duration", n.duration.String())
	freezing.Wait()
	if err == nil {
		fmt.Printf("with %v frozen, at %d/s: %s\n", seats[:len(frozen)], n.rate, f.waits())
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
