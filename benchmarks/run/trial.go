package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/ops/bench"
)

const (
	// connectTime is given to bench to open its connections, when faults must keep to its clock.
	connectTime = 4 * time.Second
	sampleEvery = 200 * time.Millisecond
)

// trial is one load, with what the nodes did meanwhile.
type trial struct {
	figures
	report *bench.Report

	mu     sync.Mutex
	leads  []time.Time // when a replica took the lead
	memory []sample    // of each gateway
}

type sample struct {
	at  time.Time
	mib float64
}

// gatewayMiB is the most that a gateway held, up to some second of the load.
func (t *trial) gatewayMiB(until int) (most float64) {
	for _, s := range t.memory {
		if s.at.Sub(t.Start).Seconds() < float64(until) {
			most = max(most, s.mib)
		}
	}
	return most
}

// faults does something to the network during a load that begins at start.
// Its context ends with the load, and it then returns with the network whole.
type faults func(ctx context.Context, start time.Time) error

// try runs bench, and the faults beside it if there are any.
func (n *network) try(ctx context.Context, rate int, during faults, flags ...string) (*trial, error) {
	if err := errors.Join(n.awaitReady(ctx), sleep(ctx, settle)); err != nil {
		return nil, err
	}
	t, file := new(trial), filepath.Join(n.scratch, "report.json")
	flags = append(flags, "--report", file, "--seed", fmt.Sprint(n.random.Uint32()))
	loading, loaded := context.WithCancel(ctx)
	defer loaded()
	var group sync.WaitGroup
	for _, name := range n.nodes("aggregator") {
		group.Go(func() { t.watchLead(loading, n, name) })
	}
	group.Go(func() { t.watchGateways(loading, n) })
	var faultErr, err error
	if during != nil {
		start := time.Now().Add(connectTime)
		flags = append(flags, "--start", start.Format(time.RFC3339Nano))
		group.Go(func() { faultErr = during(loading, start) })
	}
	t.figures, err = n.bench(ctx, rate, flags...)
	loaded()
	group.Wait()
	if err := errors.Join(err, faultErr); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(file)
	if err == nil {
		t.report, err = bench.ParseReport(data)
	}
	return t, err
}

func (t *trial) watchLead(ctx context.Context, n *network, name string) {
	for led := n.leads(name); sleep(ctx, sampleEvery) == nil; {
		page, answered := n.admin(name, "/metrics")
		if !answered && n.pid(name) != 0 {
			continue
		}
		leads := numberAfter(page, "\n"+leaderMetric+" ") == 1
		if leads && !led {
			t.mu.Lock()
			t.leads = append(t.leads, time.Now())
			t.mu.Unlock()
		}
		led = leads
	}
}

func (t *trial) watchGateways(ctx context.Context, n *network) {
	for names := n.nodes("gateway"); sleep(ctx, sampleEvery) == nil; {
		for _, name := range names {
			t.memory = append(t.memory, sample{time.Now(), numberAfter(readProc(n.pid(name), "status"), "VmRSS:") / 1024})
		}
	}
}

// print ends a step's lines with those that every trial has.
func (t *trial) print(n *network) {
	moves := fmt.Sprintf("the lead moved %d times", len(t.leads))
	for _, at := range t.leads {
		moves += fmt.Sprintf(", at %.1f s", at.Sub(t.Start).Seconds())
	}
	fmt.Printf("  in all: %s; %s\n", outcomes(t.Counts), percentiles(t.Waits))
	fmt.Printf("  %s; a gateway held %.0f MiB at most\n", moves, t.gatewayMiB(math.MaxInt))
	fmt.Printf("  %s; bench's send lag p99 %s ms, %d unsent\n", t.cores, milliseconds(t.SendLag.P99), t.Unsent)
	if !n.bySecond {
		return
	}
	for _, s := range t.Seconds {
		fmt.Printf("  %3d s: %s; %s; %d proofs came; lookups p99 %s ms\n", s.From, outcomes(s.Counts), percentiles(s.Waits), s.Proofs, milliseconds(s.Lookups.P99))
	}
}

// eachMinute lists one figure for every minute.
func (t *trial) eachMinute(figure func(*bench.Period) *float64) string {
	var all []string
	for i := range t.Minutes {
		all = append(all, milliseconds(figure(&t.Minutes[i])))
	}
	return strings.Join(all, " ")
}

// worst returns the stretch of that many seconds with the longest p99.
func (t *trial) worst(seconds int) bench.Period {
	var all []bench.Period
	for from := range max(len(t.Seconds)-seconds, 0) + 1 {
		all = append(all, t.report.Period(from, from+seconds))
	}
	if i := slices.IndexFunc(all, func(p bench.Period) bool { return p.P99 == nil }); i >= 0 {
		return all[i]
	}
	return slices.MaxFunc(all, func(a, b bench.Period) int { return int(*a.P99 - *b.P99) })
}

func outcomes(c bench.Counts) string {
	return fmt.Sprintf("%d offered, %d refused, %d expired, %d unknown", c.Offered, c.Refused, c.Expired, c.Unknown)
}

func percentiles(w bench.Waits) string {
	return fmt.Sprintf("p50 %s p99 %s ms", milliseconds(w.P50), milliseconds(w.P99))
}

// between draws a whole number from low to high.
func between(random *rand.Rand, low, high int) int { return low + random.IntN(high-low+1) }

func seconds(count int) time.Duration { return time.Duration(count) * time.Second }
