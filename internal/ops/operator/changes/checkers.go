package changes

import (
	"context"
	"fmt"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
)

// AddChecker lists one more checker for a seat, on host, which is empty on a local
// network. It returns once the seat's certifier knows of it. The checker gets no work
// until the seat's own operator approves it, so that is not waited for.
func AddChecker(ctx context.Context, o *operator.Operator, seat int, host setup.Host) (roster.Node, error) {
	if err := o.CheckHost(host); err != nil {
		return roster.Node{}, err
	}
	change, err := o.Begin(ctx, fmt.Sprintf("add a checker for seat %d on %s", seat, host.Name), func(d *operator.Draft, _ *operator.Survey) error {
		d.Joining = []roster.Node{roster.NewNode(roster.Checker, uint16(seat), len(d.Roster.Checkers(seat)))}
		return d.Enlist([]setup.Host{host})
	})
	if err != nil {
		return roster.Node{}, err
	}
	voter := roster.CertifierName(seat)
	return change.Joining[0], o.Await(ctx, voter+" to take the roster", func(s *operator.Survey) bool { return s.Current[voter] })
}

// RemoveChecker shuts a checker out, which stops it. It need not be running. Its name is never used again.
func RemoveChecker(ctx context.Context, o *operator.Operator, name string) error {
	kept := new(keptCopies)
	return remove(ctx, o, name, func(old roster.Node, s *operator.Survey) error {
		switch {
		case old.Role != roster.Checker:
			return fmt.Errorf("%q is not a checker of this network; `keelstone roster show` lists them", name)
		case old.Removed():
			return errDone
		}
		return kept.check(ctx, o, s, name)
	})
}
