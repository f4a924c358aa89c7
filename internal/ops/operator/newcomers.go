package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
)

// gossipTime is allowed for a roster to reach a replica that the operator cannot, through the nodes that hear it.
const gossipTime = 5 * time.Second

// AddsToAShard reports whether the change gives new replicas to a shard that may be serving.
func (c *Change) AddsToAShard() bool {
	replacesOne := slices.ContainsFunc(c.Replaced, func(n roster.Node) bool { return n.Role == roster.Aggregator })
	return replacesOne || strings.HasPrefix(c.Request, "move ") || strings.HasPrefix(c.Request, "grow ")
}

// awaitOldReplicas holds back the newcomers of a move, a replacement or a growth until most of the shard's old replicas have the roster.
// Otherwise they could help to elect a leader while those still followed another, which would go on denying spends and rounds.
// A leader that is cut off stops that after the silence, so the wait ends then at the latest. s is the survey that published c.
func (o *Operator) awaitOldReplicas(ctx context.Context, c *Change, s *Survey) error {
	if !c.AddsToAShard() || !slices.ContainsFunc(c.Joining, o.IsStaged) {
		return nil
	}
	longest := gossipTime + fence.Silence(o.Network.RoundLength)
	for began := time.Now(); time.Since(began) < longest; time.Sleep(PollEvery) {
		shard, unaware := s.unawareShard(o.Roster, c)
		if !unaware {
			break
		}
		what := fmt.Sprintf("most of the replicas of shard %d to take the roster, or for %v to pass", shard, longest)
		o.Waiting("waiting for " + what)
		switch next, err := o.Survey(ctx); {
		case ctx.Err() != nil:
			return fmt.Errorf("stopped waiting for %s", what)
		case err == nil:
			s = next
		case !errors.Is(err, ErrUnreachable):
			return err
		}
	}
	return nil
}

// unawareShard returns a shard that gets new replicas in c, and of whose old ones most may lack the roster r.
func (s *Survey) unawareShard(r *roster.Roster, c *Change) (shard uint16, found bool) {
	for _, n := range c.Joining {
		if n.Role == roster.Aggregator && !s.Unborn(n.Shard) && s.missesMost(r.Replicas(n.Shard), c) {
			return n.Shard, true
		}
	}
	return 0, false
}

// missesMost reports whether most of a shard's replicas from before c may lack the roster. replicas are those after it.
func (s *Survey) missesMost(replicas []roster.Node, c *Change) bool {
	var old, current int
	for _, n := range replicas {
		joins := slices.IndexFunc(c.Joining, func(joining roster.Node) bool { return joining.Name == n.Name })
		if joins < 0 || c.predecessor(joins) != nil {
			old++
		}
		if joins < 0 && s.Current[n.Name] {
			current++
		}
	}
	return old-current > old/2
}
