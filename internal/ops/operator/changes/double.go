package changes

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

// Shards is a network's shards as of a certified round, and the splits that are still to come.
type Shards struct {
	Round  uint64
	Count  int
	Queued []roster.Split
}

func shardsIn(r *roster.Roster, s *operator.Survey) Shards {
	return Shards{s.Latest.Header.Round, len(s.Latest.Cut), r.SplitQueue(s.Latest.Cut)}
}

// SplitTo publishes one roster that halves the widest shards, each at most once, until there are so many.
// The shards then split in turn by themselves, and it waits for that if it is asked to. Naming
// the count makes a repeat harmless. replicas and hosts are as for Split.
func SplitTo(ctx context.Context, o *operator.Operator, count, replicas int, hosts []setup.Host, wait bool) (now Shards, err error) {
	if err := o.CheckPlaces("--hosts", hosts...); err != nil {
		return now, err
	}
	_, err = o.Begin(ctx, fmt.Sprintf("make %d shards", count), func(d *operator.Draft, s *operator.Survey) error {
		if asked := shardsIn(d.Roster, s); asked.Count+len(asked.Queued) == count {
			return errDone
		}
		hosts, err := hostsOrSpares(ctx, o, hosts, nil)
		if err != nil {
			return err
		}
		return planSplits(d, s, count, replicas, hosts)
	})
	if err != nil && !errors.Is(err, errDone) {
		return now, err
	}
	if err == nil {
		o.Say("the shards split in turn once their new replicas run. That needs no operator's key, and `keelstone status` shows how far it is")
	}
	what := "the nodes to take the roster"
	if wait {
		what = "the new shards to copy their leaves and take over"
	}
	err = o.Await(ctx, what, func(s *operator.Survey) bool {
		if !s.RoundIsKnown() || len(s.Current) == 0 {
			return false
		}
		before := now.Count
		if now = shardsIn(o.Roster, s); before != 0 && now.Count > before {
			o.Say(fmt.Sprintf("round %d has %d of the %d shards", now.Round, now.Count, count))
		}
		unready := func(span proof.ShardCut) bool { return !serves(o.Roster, s, span.Shard) }
		return !wait || len(now.Queued) == 0 && !slices.ContainsFunc(s.Latest.Cut, unready)
	})
	return now, err
}

func planSplits(d *operator.Draft, s *operator.Survey, count, replicas int, hosts []setup.Host) error {
	if err := checkNoSplitAwaited(d.Roster, s); err != nil {
		return err
	}
	have := len(s.Latest.Cut)
	parents := slices.DeleteFunc(slices.Clone(s.Latest.Cut), func(span proof.ShardCut) bool { return width(span) == 1 })
	switch {
	case count < have:
		return fmt.Errorf("the network has %d shards, and shards are never merged", have)
	case count > have+len(parents):
		return fmt.Errorf("one roster splits each shard once, so go to %d shards first", have+len(parents))
	}
	slices.SortStableFunc(parents, func(a, b proof.ShardCut) int { return width(b) - width(a) })
	parents = parents[:count-have]
	slices.SortFunc(parents, func(a, b proof.ShardCut) int { return int(a.Shard) - int(b.Shard) })
	for _, span := range parents {
		addSplit(d, span.Shard, middle(span), replicas)
	}
	return d.Enlist(hosts)
}
