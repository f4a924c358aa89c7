package changes

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
)

// Move has a new replica on host succeed the named one, and waits until that is ready. It is a learner until it has all
// that the old one holds, and the old one serves until then. If atOnce, the old one is shut out first, as a liar must be:
// to its shard the new one is then a replica that lost its disk, which marks and claims make safe.
func Move(ctx context.Context, o *operator.Operator, name string, host setup.Host, atOnce bool) (roster.Node, error) {
	var hosts []setup.Host
	if host.Name != "" {
		hosts = append(hosts, host)
	}
	if err := o.CheckPlaces("--host", hosts...); err != nil {
		return roster.Node{}, err
	}
	request := fmt.Sprintf("move %s to %s", name, host.Name)
	if atOnce {
		request += " at once"
	}
	change, err := o.Begin(ctx, request, func(d *operator.Draft, s *operator.Survey) error {
		old, err := replicaNamed(d.Roster, name)
		if err != nil {
			return err
		}
		departure, departs := d.Roster.DepartureOf(name)
		if earlier := o.Unreported(); earlier != nil && (departs || old.Succeeds(*earlier.Leaving)) {
			o.Say("an earlier run of this command was interrupted, so this one only waits for that move: if you meant another, run it once more")
			return errDone
		}
		if err := checkMove(d.Roster, s, old, atOnce); err != nil {
			return err
		}
		anySpare := host.Name == "" && (o.Spread() || old.On != "")
		switch direct := atOnce || s.Unborn(old.Shard); { // before its split ends, a shard holds nothing of its own
		case direct && (anySpare || atOnce && d.HasJoined(host)):
			return errors.New("a replica that takes its name at once needs a folder: name a machine that has not joined with --host")
		case direct:
			return d.Replace(old, nil, host)
		case anySpare && departs && departure.To == "":
			return errDone
		case anySpare:
			d.Drop(old.Shard, old.Index)
			d.Roster.Depart(old, "")
			d.Leaving = &old
			return checkSpares(d.Roster, old.Shard, old.Index)
		}
		d.Leaving = &old
		_, err = d.Succeed(old, host)
		return err
	})
	if err != nil && !errors.Is(err, errDone) {
		return roster.Node{}, err
	}
	place, _ := roster.ParseName(name)
	holders, err := awaitPlaces(ctx, o, []roster.Node{place})
	if err == nil && change != nil && change.Leaving != nil && holders[0].Key.Equal(change.Leaving.Key) {
		err = fmt.Errorf("another change has called off the move of %s", name)
	}
	return holders[0], err
}

func replicaNamed(r *roster.Roster, name string) (roster.Node, error) {
	n, listed := r.Node(name)
	if !listed || n.Role != roster.Aggregator {
		return n, fmt.Errorf("%q is not a replica of this network; `keelstone roster show` lists them", name)
	}
	return n, nil
}

// checkMove refuses a move that could not end as things stand. Whether the archive can do without a replica that has a learner, the seats judge.
func checkMove(r *roster.Roster, s *operator.Survey, old roster.Node, atOnce bool) error {
	if err := checkShardWithout(r, s, old); atOnce || !errors.Is(err, operator.ErrUnarchived) {
		return err
	}
	return nil
}

// CancelMove lets a replica stay, and drops its learner.
func CancelMove(ctx context.Context, o *operator.Operator, name string) error {
	_, err := o.Begin(ctx, "call off the move of "+name, func(d *operator.Draft, _ *operator.Survey) error {
		n, err := replicaNamed(d.Roster, name)
		if err != nil {
			return err
		}
		if _, departs := d.Roster.DepartureOf(name); !departs {
			return fmt.Errorf("%s is not moving, and a move that has ended cannot be undone", name)
		}
		d.Roster.Stay(name)
		d.Drop(n.Shard, n.Index)
		return nil
	})
	if err != nil {
		return err
	}
	if err := o.ForgetWhere(func(c *operator.Change) bool { return strings.HasPrefix(c.Request, "move "+name+" ") }); err != nil {
		return err
	}
	return o.ForgetOwn()
}
