package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

// shardKilled kills every replica of one shard, and prints what the others' spends wait for the next five seconds.
// Those include its last deadlines.
func shardKilled(ctx context.Context, n *network) error {
	const watched = 5
	all := n.nodes("aggregator")
	last := all[len(all)-1]
	victims, at := n.nodes(last[:strings.LastIndex(last, "-")+1]), int(n.duration.Seconds())/3
	t, err := n.try(ctx, n.rate, func(loading context.Context, start time.Time) error {
		err := sleep(loading, time.Until(start.Add(seconds(at))))
		for _, name := range victims {
			err = errors.Join(err, n.kill(ctx, name))
		}
		return err
	})
	if err != nil {
		return err
	}
	fmt.Printf("shard-killed at %d/s: %s killed at %d s\n", n.rate, strings.Join(victims, ", "), at)
	for _, p := range []period{{1, at, "before"}, {at, at + watched, "as it dies"}, {at + watched, len(t.Seconds), "after"}} {
		fmt.Printf("  %v\n", p)
		for _, s := range t.report.Window(p.from, p.to).Shards {
			fmt.Printf("    shard %d: %s; %s\n", s.Number, outcomes(s.Counts), percentiles(s.Waits))
		}
	}
	for _, name := range victims { // none is ready without the others
		if _, err := n.spawn("node", n.path(name)); err != nil {
			return err
		}
	}
	return n.awaitReady(ctx)
}
