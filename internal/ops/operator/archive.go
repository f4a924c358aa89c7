package operator

import (
	"context"
	"errors"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
)

// errUnarchived ends a plan's complaint that the change would leave a gap in the archive.
var errUnarchived = errors.New("let the archive catch up first, or give those spends up with `keelstone archive stop`")

// aloneHasUnarchived reports whether a replica's log may be the only one that reaches back to the
// archive's end. A new replica gets the leaves, but not the old log. One that gives no answer may have it all.
func (s *Survey) aloneHasUnarchived(replicas []roster.Node, name string) bool {
	needed := s.logs[name].First
	for _, n := range replicas {
		needed = max(needed, s.logs[n.Name].Archived+1)
	}
	return !slices.ContainsFunc(replicas, func(n roster.Node) bool {
		first := s.logs[n.Name].First
		return n.Name != name && s.Ready[n.Name] && first != 0 && first <= needed
	})
}

// archiveRequest begins the Request of a change to the archive's place.
const archiveRequest = "archive to "

func (c *Change) setsArchive() bool { return strings.HasPrefix(c.Request, archiveRequest) }

// SetArchive has the replicas archive to a place, or to none if it is empty, and
// waits until most of each shard's have been told. A shard that is down hears of it from any peer as it returns.
func (o *Operator) SetArchive(ctx context.Context, place string) error {
	if place != "" {
		if _, err := setup.ClaimArchive(ctx, place, o.Network.ID); err != nil {
			return err
		}
	}
	_, err := o.begin(ctx, archiveRequest+place, func(d *draft, s *Survey) error {
		if d.roster.Archive == place {
			return errDone
		}
		d.roster.Archive = place
		return o.noteLeavingArchive(s)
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
			lost := !slices.ContainsFunc(replicas, func(n roster.Node) bool { return !s.down[n.Name] })
			if told <= len(replicas)/2 && !lost {
				return false
			}
		}
		return len(s.Current) > 0
	})
}
