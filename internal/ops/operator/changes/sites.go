package changes

import (
	"context"
	"errors"
	"fmt"

	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
)

// SetSites gives each node the site that hosts has for its machine, and waits until every node
// that runs has been told. It moves nothing, so it shows a fragile layout and does not refuse it.
func SetSites(ctx context.Context, o *operator.Operator, hosts []setup.Host) error {
	if err := o.CheckHosts(true, "--hosts"); err != nil {
		return err
	}
	o.AllowFragile = true
	_, err := o.Begin(ctx, fmt.Sprint("set the sites of ", hosts), func(d *operator.Draft, _ *operator.Survey) error {
		if err := setup.AssignSites(d.Roster, hosts); err != nil || !d.Roster.SaysSameAs(o.Wanted()) {
			return err
		}
		return errDone
	})
	if err != nil && !errors.Is(err, errDone) {
		return err
	}
	return o.Await(ctx, "the running nodes to take the roster", func(s *operator.Survey) bool {
		for _, name := range s.Missing(o.Roster) {
			if !s.Down[name] {
				return false
			}
		}
		return true
	})
}
