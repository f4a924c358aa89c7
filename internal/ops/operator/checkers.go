package operator

import (
	"context"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/ops/setup"
)

// AddChecker lists one more checker for a seat, on host, which is empty on a local
// network. It returns once the seat's certifier knows of it. The checker gets no work
// until the seat's own operator approves it, so that is not waited for.
func (o *Operator) AddChecker(ctx context.Context, seat int, host string) (roster.Node, error) {
	if err := o.checkHosts(host != "", "--host"); err != nil {
		return roster.Node{}, err
	}
	change, err := o.begin(ctx, fmt.Sprintf("add a checker for seat %d on %s", seat, host), func(d *draft, _ *Survey) error {
		d.Joining = []roster.Node{roster.NewNode(roster.Checker, uint16(seat), len(d.roster.Checkers(seat)))}
		return d.enlist([]setup.Host{{Name: host}})
	})
	if err != nil {
		return roster.Node{}, err
	}
	voter := roster.CertifierName(seat)
	return change.Joining[0], o.await(ctx, voter+" to take the roster", func(s *Survey) bool { return s.Current[voter] })
}

// RemoveChecker shuts a checker out, which stops it. It need not be running. Its name is never used again.
// No recovery would ask it for what it keeps, so the archive must first have the rounds so far.
func (o *Operator) RemoveChecker(ctx context.Context, name string) error {
	var goal *chain.Block
	return o.remove(ctx, name, func(old roster.Node, s *Survey) error {
		switch {
		case old.Role != roster.Checker:
			return fmt.Errorf("%q is not a checker of this network; `keelstone roster show` lists them", name)
		case old.Removed():
			return errDone
		case o.Roster.Archive == "":
			return nil
		case goal == nil && !s.RoundIsKnown():
			return errNoRound
		case goal == nil:
			goal = &s.Latest
		}
		for _, span := range goal.Cut {
			if err := o.checkArchived(ctx, s, span, goal.Header.Round); err != nil {
				return fmt.Errorf("%s may keep spends of shard %d that the archive lacks, as %w", name, span.Shard, err)
			}
		}
		return nil
	})
}

// archivedUpTo reports whether one of a shard's replicas has read its log back from the archive, up to an index.
func (s *Survey) archivedUpTo(replicas []roster.Node, index uint64) bool {
	return slices.ContainsFunc(replicas, func(n roster.Node) bool { return s.logs[n.Name].Archived >= index })
}
