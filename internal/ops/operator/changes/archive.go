package changes

import (
	"context"
	"errors"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
)

// SetArchive has the replicas archive to a place, or to none if it is empty, and
// waits until most of each shard's have been told. A shard that is down hears of it from any peer as it returns.
func SetArchive(ctx context.Context, o *operator.Operator, place string) (err error) {
	copied := &archiveCopy{Operator: o}
	if place != "" {
		if copied.target, err = setup.ClaimArchive(ctx, place, o.Network.ID); err != nil {
			return err
		}
	}
	for err = errCopyBehind; errors.Is(err, errCopyBehind); {
		_, err = o.Begin(ctx, operator.ArchiveRequest+place, func(d *operator.Draft, s *operator.Survey) error {
			if d.Roster.Archive == place {
				return errDone
			}
			if err := copied.prepare(ctx, s.Latest.Header.Round); err != nil {
				return err
			}
			d.Roster.Archive = place
			return o.NoteLeavingArchive(d, s)
		})
	}
	if err != nil && !errors.Is(err, errDone) {
		return err
	}
	round, err := awaitMostReplicas(ctx, o)
	if err != nil {
		return err
	}
	if err := copied.catchUp(ctx, round); err != nil { // a shard may have been slow to change places
		return err
	}
	return copied.fillGaps(ctx)
}

// awaitMostReplicas returns the newest round by then.
func awaitMostReplicas(ctx context.Context, o *operator.Operator) (round uint64, err error) {
	err = o.Await(ctx, "most replicas of each shard to take the roster", func(s *operator.Survey) bool {
		round = s.Latest.Header.Round
		for _, shard := range o.Roster.Shards() {
			replicas, told := o.Roster.Replicas(shard), 0
			for _, n := range replicas {
				if s.Current[n.Name] {
					told++
				}
			}
			lost := !slices.ContainsFunc(replicas, func(n roster.Node) bool { return !s.Down[n.Name] })
			if told <= len(replicas)/2 && !lost {
				return false
			}
		}
		return len(s.Current) > 0
	})
	return round, err
}
