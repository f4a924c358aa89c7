package changes

import (
	"context"
	"errors"
	"fmt"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
)

// Grow brings a shard up to want replicas, and waits until all are ready. To the
// shard each new one is a replica that lost its disk, as after a Move. hosts are
// the machines for them, and nil on a local network.
func Grow(ctx context.Context, o *operator.Operator, shard uint16, want int, hosts []setup.Host) ([]roster.Node, error) {
	if err := o.CheckHosts(hosts != nil, "--hosts"); err != nil {
		return nil, err
	}
	_, err := o.Begin(ctx, fmt.Sprintf("grow %d to %d", shard, want), func(d *operator.Draft, s *operator.Survey) error {
		return planGrowth(d, s, shard, want, hosts)
	})
	if err != nil && !errors.Is(err, errDone) {
		return nil, err
	}
	replicas := o.Roster.Replicas(shard)
	err = o.Await(ctx, fmt.Sprintf("the replicas of shard %d to start and catch up", shard), func(s *operator.Survey) bool {
		return s.CountReady(replicas, "") == len(replicas)
	})
	return replicas, err
}

// planGrowth refuses a change that would pause the shard: until the newcomers
// have caught up, the present replicas must make the larger majority by themselves.
func planGrowth(d *operator.Draft, s *operator.Survey, shard uint16, want int, hosts []setup.Host) error {
	present := d.Roster.Replicas(shard)
	have, ready, majority := len(present), s.CountCaughtUp(present, ""), want/2+1
	switch {
	case have == 0:
		return fmt.Errorf("there is no shard %d", shard)
	case have == want:
		return errDone
	case have > want:
		return fmt.Errorf("shard %d has %d replicas, and cannot shrink", shard, have)
	case s.Unborn(shard):
		return fmt.Errorf("the split that makes shard %d is not finished", shard)
	case have == 1:
		return fmt.Errorf("shard %d would pause while new replicas caught up: growing needs three", shard)
	case have < majority:
		return fmt.Errorf("shard %d would pause while so many new replicas caught up: grow it to %d first", shard, have+2)
	case ready < majority:
		return fmt.Errorf("shard %d needs %d replicas to be ready, and has %d: %w", shard, majority, ready, operator.ErrTooFewReady)
	}
	d.Joining = roster.NewReplicas(shard, have, want)
	return d.Enlist(hosts)
}
