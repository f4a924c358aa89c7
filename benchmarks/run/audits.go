package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"
)

func audit(ctx context.Context, n *network) error {
	one, err := n.spendSome(ctx, 1)
	if err != nil {
		return err
	}
	round := one[0].Round
	if err := n.timeAudit(ctx, round-1, round); err != nil {
		return err
	}
	return n.timeAudit(ctx, 0, round)
}

func (n *network) timeAudit(ctx context.Context, from, to uint64) error {
	var result struct{ Inserted uint64 }
	start, cores := time.Now(), n.meterCores()
	state, err := n.command(ctx, &result, "audit", "--network", n.file(), "--from", strconv.FormatUint(from, 10), "--to", strconv.FormatUint(to, 10))
	if err == nil {
		fmt.Printf("audit of %d inserts: %s; %s auditor %.1f\n", result.Inserted, since(start), cores(0),
			(state.UserTime()+state.SystemTime()).Seconds()/time.Since(start).Seconds())
	}
	return err
}

// follow reports the rounds that the auditor checked while the load ran.
func follow(ctx context.Context, n *network) error {
	auditor, err := n.spawn("audit", "--network", n.file(), "--follow")
	if err != nil {
		return err
	}
	defer auditor.stop()
	if err := n.load(ctx, "load with audit --follow"); err != nil {
		return err
	}
	latest, err := n.client.Latest(ctx)
	if err != nil {
		return err
	}
	if !auditor.running() {
		return fmt.Errorf("the auditor ended: %s", auditor.text())
	}
	var checked []uint64
	for line := range strings.Lines(auditor.text()) {
		var round uint64
		if _, err := fmt.Sscanf(line, "round %d checked", &round); err == nil {
			checked = append(checked, round)
		}
	}
	fmt.Printf("  by round %d it had made %d audits, the last up to rounds %v\n", latest.Round, len(checked), checked[max(len(checked)-5, 0):])
	return nil
}
