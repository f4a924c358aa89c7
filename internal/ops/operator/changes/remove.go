package changes

import (
	"context"
	"errors"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
)

// remove shuts a gateway or a checker out, unless check objects. That gets the node's
// entry, which is zero if there is none, and returns errDone if it is removed already.
func remove(ctx context.Context, o *operator.Operator, name string, check func(old roster.Node, s *operator.Survey) error) error {
	_, err := o.Begin(ctx, "remove "+name, func(d *operator.Draft, s *operator.Survey) error {
		old, _ := d.Roster.Node(name)
		if err := check(old, s); err != nil {
			return err
		}
		d.Roster.Remove(name)
		d.Leaving = &old
		return nil
	})
	if err != nil && !errors.Is(err, errDone) {
		return err
	}
	return o.Await(ctx, "the nodes to take the roster", func(s *operator.Survey) bool { return len(s.Current) > 0 })
}
