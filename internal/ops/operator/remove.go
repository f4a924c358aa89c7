package operator

import (
	"context"
	"errors"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// remove shuts a gateway or a checker out, unless check objects. That gets the node's
// entry, which is zero if there is none, and returns errDone if it is removed already.
func (o *Operator) remove(ctx context.Context, name string, check func(old roster.Node, s *Survey) error) error {
	_, err := o.begin(ctx, "remove "+name, func(d *draft, s *Survey) error {
		old, _ := d.roster.Node(name)
		if err := check(old, s); err != nil {
			return err
		}
		d.roster.Remove(name)
		d.Leaving = &old
		return nil
	})
	if err != nil && !errors.Is(err, errDone) {
		return err
	}
	return o.await(ctx, "the nodes to take the roster", func(s *Survey) bool { return len(s.Current) > 0 })
}
