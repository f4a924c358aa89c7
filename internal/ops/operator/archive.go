package operator

import (
	"context"
	"errors"

	"keelstone.example/keelstone/internal/ops/setup"
)

// SetArchive has the replicas archive to a place, or to none if it is empty, and
// waits until most of each shard's have been told.
func (o *Operator) SetArchive(ctx context.Context, place string) error {
	if place != "" {
		if _, err := setup.ClaimArchive(ctx, place, o.Network.ID); err != nil {
			return err
		}
	}
	_, err := o.begin(ctx, "archive to "+place, func(d *draft, _ *Survey) error {
		if d.roster.Archive == place {
			return errDone
		}
		d.roster.Archive = place
		return nil
	})
	if err != nil && !errors.Is(err, errDone) {
		return err
	}
	return o.await(ctx, "most replicas of each shard to take the roster", func(s *Survey) bool {
		for _, shard := range o.Roster.Shards() {
			replicas, told := o.Roster.Replicas(shard), 0
			for _, n := range replicas {
				if s.Current[n.Name] {
					told++
				}
			}
			if told <= len(replicas)/2 {
				return false
			}
		}
		return true
	})
}
