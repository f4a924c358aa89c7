package main

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	largeMarkMs, largeMarkReady = 1150, 30 * time.Second
	largeKills                  = 3
	// beforeKill is longer than a leaf stays only in memory, so the replica has the usual rounds to replay.
	beforeKill = 15 * time.Second
)

// largeReplica runs -rate beside a tenth as many lookups of old states, none of them
// hot. Then it kills the leader under that load, and times its start.
func largeReplica(ctx context.Context, n *network) error {
	reads := []string{"--reads", fmt.Sprintf("old=%d/s", n.rate/10)}
	if err := n.steadily(ctx, fmt.Sprintf("large-replica (mark: p99 %d ms)", largeMarkMs), n.rate, reads...); err != nil {
		return err
	}
	defer func(duration time.Duration) { n.duration = duration }(n.duration)
	n.duration = beforeKill
	for range largeKills {
		leader, err := n.leader(ctx)
		if err != nil {
			return err
		}
		if _, err := n.try(ctx, n.rate, func(_ context.Context, start time.Time) error {
			return errors.Join(sleep(ctx, time.Until(start.Add(beforeKill-time.Second))), n.timeRestart(ctx, leader))
		}, reads...); err != nil {
			return err
		}
	}
	return n.steadily(ctx, "after the last start", n.rate, reads...)
}

func (n *network) timeRestart(ctx context.Context, name string) error {
	leaves, held, peak := n.metric(name, "keelstone_aggregator_leaves"), n.metric(name, "keelstone_aggregator_memory_bytes"), peakMiB(n.pid(name))
	if err := n.kill(ctx, name); err != nil {
		return err
	}
	took, err := n.revive(ctx, name)
	if err == nil {
		fmt.Printf("killed at %.1fM leaves, of %.2f B each in memory: ready in %s (mark: %v); peak %.0f MiB before, and %.0f in the start\n",
			leaves/1e6, held/leaves, took, largeMarkReady, peak, peakMiB(n.pid(name)))
	}
	return err
}
