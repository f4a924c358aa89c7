package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"keelstone.example/keelstone/internal/ops/bench"
)

// The steps in this file take -rate as the peak. The comments give their figures for 150,000.

// impatient has a fifth of the clients retry and poll until they have a proof.
var impatient = []string{"--unruly", "0.2", "--unruly-habits", "retry,poll"}

// steadily runs traffic that should cost no spend its place, and prints each minute's waits.
func (n *network) steadily(ctx context.Context, label string, rate int, flags ...string) error {
	t, err := n.try(ctx, rate, nil, flags...)
	if err != nil {
		return err
	}
	fmt.Printf("%s at %d/s: %s\n", label, rate, strings.Join(flags, " "))
	fmt.Printf("  p99 in each minute: %s ms\n", t.eachMinute(func(p *bench.Period) *float64 { return p.P99 }))
	fmt.Printf("  lookups: %s; p99 in each minute %s ms, of old states %s ms\n", outcomes(t.Lookups.Counts),
		t.eachMinute(func(p *bench.Period) *float64 { return p.Lookups.P99 }), t.eachMinute(func(p *bench.Period) *float64 { return p.OldLookups.P99 }))
	if t.Replays.Offered > 0 {
		fmt.Printf("  replays: %s; %s\n", outcomes(t.Replays.Counts), percentiles(t.Replays.Waits))
	}
	t.print(n)
	return nil
}

// bursts has 20,000 reads and replays of old states a second.
func bursts(ctx context.Context, n *network) error {
	return n.steadily(ctx, "bursts", n.rate, "--burst", "times=2,for=0s..500ms,gap=3s..10s",
		"--reads", fmt.Sprintf("old=%d/s,replay=%d/s", n.rate/10, n.rate/30))
}

// drawnMix is about as heavy as bursts, in a shape that the seed decides. Fewer spends leave room for more reads.
func drawnMix(ctx context.Context, n *network) error {
	draw := func(low, high float64) float64 { return low + n.random.Float64()*(high-low) }
	peak, spends := float64(n.rate), draw(0.65, 1)
	old, replayed := peak*(draw(0.05, 0.15)+0.7*(1-spends)), draw(0, 0.5)
	times := draw(1.3, 3)
	longest := 500 / (times - 1) // a burst adds at most half a second's spends
	gap := between(n.random, 2, 6)
	return n.steadily(ctx, "mix", int(peak*spends),
		"--burst", fmt.Sprintf("times=%.2f,for=0s..%.0fms,gap=%ds..%ds", times, longest, gap, 3*gap),
		"--upload", fmt.Sprintf("spends=%.0f..%.0f,gap=0s..%.1fs", 1+peak/150, 1+peak/draw(15, 75), draw(2, 10)),
		"--reads", fmt.Sprintf("recent=%.2f,unspent=%.2f,old=%.0f/s,replay=%.0f/s", draw(0, 0.3), draw(0, 0.3), old*(1-replayed), old*replayed))
}

// oldStates is 100,000 spends beside 60,000 lookups of old states.
func oldStates(ctx context.Context, n *network) error {
	return n.steadily(ctx, "old-states", n.rate*2/3, "--reads", fmt.Sprintf("old=%d/s", n.rate*2/5))
}

func hostile(ctx context.Context, n *network) error {
	return n.steadily(ctx, "hostile", n.rate, "--hostile", "0.1")
}

// period is some whole seconds of a load.
type period struct {
	from, to int
	what     string
}

func (s period) String() string { return fmt.Sprintf("%d-%d s, %s", s.from, s.to, s.what) }

// drawSpells places spells 15 to 30 s apart, and leaves some calm at both ends of the load.
func (n *network) drawSpells(draw func(number int) (length int, what string)) (spells []period) {
	const calm = 5
	for from := between(n.random, calm, 2*calm); ; {
		length, what := draw(len(spells))
		if seconds(from+length+calm) > n.duration {
			return spells
		}
		spells = append(spells, period{from, from + length, what})
		from += length + between(n.random, 15, 30)
	}
}

// calmAfter returns the second at which the next spell begins, or the load ends.
func (t *trial) calmAfter(spells []period, i int) int {
	if i+1 < len(spells) {
		return spells[i+1].from
	}
	return len(t.Seconds)
}

// surges offers four and two times the capacity in turn.
func surges(ctx context.Context, n *network) error {
	const normalAfter = 3
	capacity, multiples := float64(cmp.Or(n.capacity, n.rate)), []float64{4, 2}
	spells := n.drawSpells(func(i int) (int, string) {
		return between(n.random, 5, 15), fmt.Sprint(multiples[i%2], " times capacity")
	})
	var flags []string
	for i, s := range spells {
		flags = append(flags, "--burst", fmt.Sprintf("times=%.3f,at=%ds,for=%ds", multiples[i%2]*capacity/float64(n.rate), s.from, s.to-s.from))
	}
	t, err := n.try(ctx, n.rate, nil, append(flags, impatient...)...)
	if err != nil {
		return err
	}
	fmt.Printf("surges from %d/s, with a capacity of %.0f/s\n", n.rate, capacity)
	for i, s := range spells {
		during, after := t.report.Period(s.from, s.to), t.report.Period(s.to+normalAfter, t.calmAfter(spells, i))
		// The first second's proofs are for spends from before.
		certified := float64(t.report.Period(s.from+1, s.to).Proofs) / float64(s.to-s.from-1)
		fmt.Printf("  %v: %.0f/s certified (%.0f%%), the slowest in %s ms; %s\n", s, certified, 100*certified/capacity,
			milliseconds(during.Longest), outcomes(during.Counts))
		if during.Refused > 0 {
			fmt.Printf("    refusals: %s\n", percentiles(during.RefusalWait))
		}
		fmt.Printf("    from %d s after: %s; %s\n", normalAfter, outcomes(after.Counts), percentiles(after.Waits))
	}
	fmt.Printf("  about accepted spends: polls %s; retries %s\n", outcomes(t.AcceptedPolls.Counts), outcomes(t.AcceptedRetries.Counts))
	t.print(n)
	return nil
}
