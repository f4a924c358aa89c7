package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/ops/bench"
)

const (
	ladderMarkMs = 2000
	// settle lets a rung's last rounds be stored before the next begins.
	settle = 2 * time.Second
)

// figures is one run of keelstone bench.
type figures struct {
	bench.Summary
	cores string
}

func (n *network) bench(ctx context.Context, rate int, flags ...string) (f figures, err error) {
	cores, began := n.meterCores(), time.Now()
	args := []string{"bench", "--network", n.file(), "--rate", strconv.Itoa(rate), "--duration", n.duration.String()}
	_, err = n.command(ctx, &f.Summary, append(args, flags...)...)
	f.cores = fmt.Sprintf("%s bench %.1f", cores(f.Start.Sub(began)), f.Cores)
	return f, err
}

func milliseconds(wait *float64) string {
	if wait == nil {
		return "unanswered"
	}
	return fmt.Sprintf("%.0f", *wait)
}

// waits describes the fresh spends, and names any that got no proof.
func (f figures) waits() string {
	text := fmt.Sprintf("p50 %s p99 %s ms", milliseconds(f.P50), milliseconds(f.P99))
	if f.Refused+f.Unknown+f.Expired > 0 {
		text += fmt.Sprintf(" (%.0f/s certified, refused %v, unknown %d, expired %d)", f.Rate, f.Refusals, f.Unknown, f.Expired)
	}
	return text
}

func (f figures) String() string {
	return fmt.Sprintf("%s; lookups p99 %s ms; %s", f.waits(), milliseconds(f.Lookups.P99), f.cores)
}

func (n *network) load(ctx context.Context, label string, flags ...string) error {
	f, err := n.bench(ctx, n.rate, flags...)
	if err == nil {
		fmt.Printf("%s at %d/s: %s\n", label, n.rate, f)
	}
	return err
}

func load(ctx context.Context, n *network) error         { return n.load(ctx, "load") }
func loadOverGRPC(ctx context.Context, n *network) error { return n.load(ctx, "grpc", "--grpc") }
func loadAsCalls(ctx context.Context, n *network) error {
	return n.load(ctx, "calls", "--call-share", "1")
}

func ladder(ctx context.Context, n *network) error {
	highest := 0
	for text := range strings.SplitSeq(n.rates, ",") {
		rate, err := strconv.Atoi(text)
		if err != nil {
			return fmt.Errorf("-rates: %w", err)
		}
		f, err := n.bench(ctx, rate)
		if err != nil {
			return err
		}
		fmt.Printf("%d/s: %s; %s\n", rate, f.waits(), f.cores)
		if f.P99 == nil || *f.P99 > ladderMarkMs {
			break
		}
		highest = rate
		if err := sleep(ctx, settle); err != nil {
			return err
		}
	}
	fmt.Printf("highest %d spends/s\n", highest)
	return nil
}

// fill ends at the first load that is refused as full, and fails at one that
// adds nothing for any other reason.
func fill(ctx context.Context, n *network) error {
	replica := n.nodes("aggregator")[0]
	for {
		f, err := n.bench(ctx, n.rate)
		if err != nil {
			return err
		}
		fmt.Printf("fill: %.1fM leaves, held %.0f peak %.0f MiB; %s\n", n.metric(replica, "keelstone_aggregator_leaves")/1e6,
			n.metric(replica, "keelstone_aggregator_memory_bytes")/(1<<20), peakMiB(n.pid(replica)), f.waits())
		if f.Refusals["full"] > 0 {
			return nil
		}
		if f.Certified == 0 {
			return fmt.Errorf("nothing is certified, yet nothing is refused as full: %s", f)
		}
	}
}
