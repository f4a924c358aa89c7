package changes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
)

// Drained is how a drain has ended.
type Drained struct {
	// Moved are the successors of the replicas that were there when the command began, and Left the nodes of other roles.
	Moved, Left []roster.Node
}

// homes is the names by which Node.Home knows one machine: its own if it has joined, and its host for the folders that were copied there.
type homes []string

func homesOf(r *roster.Roster, name string) homes {
	switch m, joined := operator.JoinedAs(r, name); {
	case !joined:
		return homes{name}
	case m.IsLocal() || m.Name == m.Host:
		return homes{m.Name}
	default:
		return homes{m.Name, m.Host}
	}
}

func (h homes) has(home string) bool {
	return slices.ContainsFunc(h, func(name string) bool { return strings.EqualFold(name, home) })
}

func (h homes) such(nodes []roster.Node) []roster.Node {
	return slices.DeleteFunc(nodes, func(n roster.Node) bool { return !h.has(n.Home()) })
}

// Drain asks that a machine have no replica, and waits until that is so. Each is succeeded as in a Move, on
// hosts or else on a spare, so no shard is ever a replica short of its data. A machine that has joined takes no more.
func Drain(ctx context.Context, o *operator.Operator, name string, hosts []setup.Host) (result Drained, err error) {
	if hosts != nil {
		if err := o.CheckPlaces("--hosts", hosts...); err != nil {
			return result, err
		}
	}
	var leaving []roster.Node
	change, err := o.Begin(ctx, fmt.Sprintf("drain %s to %v", strings.ToLower(name), hosts), func(d *operator.Draft, s *operator.Survey) error {
		leaving = homesOf(d.Roster, name).such(d.Roster.Aggregators())
		if o.Unreported() != nil && len(leaving) == 0 {
			return errDone
		}
		return planDrain(d, s, name, hosts)
	})
	if err == nil && leaving == nil {
		leaving = change.Joining
	} else if err != nil && !errors.Is(err, errDone) {
		return result, err
	}
	if result.Moved, err = awaitPlaces(ctx, o, leaving); err != nil {
		return result, err
	}
	result.Left = homesOf(o.Roster, name).such(o.Roster.Servers())
	if at := slices.IndexFunc(result.Left, func(n roster.Node) bool { return n.Role == roster.Aggregator }); at >= 0 {
		return result, fmt.Errorf("another change has left %s on %s", result.Left[at].Name, name)
	}
	return result, nil
}

func planDrain(d *operator.Draft, s *operator.Survey, name string, hosts []setup.Host) error {
	r, before := d.Roster, d.Roster.Next()
	machine := homesOf(r, name)
	if _, joined := operator.JoinedAs(r, name); !joined && len(machine.such(r.Servers())) == 0 {
		return fmt.Errorf("no node is on the machine %q, which may have been drained already; `keelstone roster show` lists the nodes", name)
	}
	if slices.ContainsFunc(hosts, func(h setup.Host) bool { return machine.has(h.Name) }) {
		return fmt.Errorf("the hosts file lists %s itself", name)
	}
	r.Desired.Draining = append(r.Desired.Draining, slices.DeleteFunc(slices.Clone(machine), r.Drains)...)
	for _, l := range machine.such(r.Learners()) {
		d.Drop(l.Shard, l.Index)
		if holder, held := r.Node(l.Place()); held && r.Planned(l.Shard, l.Index) {
			r.Depart(holder, "")
		}
	}
	leaving := slices.DeleteFunc(machine.such(r.Aggregators()), func(n roster.Node) bool {
		_, learning := r.Learner(n.Shard, n.Index)
		return learning
	})
	var placed map[string]setup.Host
	var err error
	if hosts != nil {
		placed, err = d.Place(leaving, hosts)
	}
	for _, old := range leaving {
		if err != nil {
			break
		}
		if err = checkMove(r, s, old, false); err == nil && hosts == nil {
			err = checkSpares(r, old.Shard, old.Index)
		} else if err == nil {
			_, err = d.Succeed(old, placed[old.Name])
		}
	}
	if r.StrikeOut(before); err == nil && r.SaysSameAs(before) {
		return errDone
	}
	return err
}

// CancelDrain lets the replicas that a machine still has stay, and lets it take more.
func CancelDrain(ctx context.Context, o *operator.Operator, name string) error {
	_, err := o.Begin(ctx, "call off the drain of "+strings.ToLower(name), func(d *operator.Draft, _ *operator.Survey) error {
		r := d.Roster
		machine := homesOf(r, name)
		if !slices.ContainsFunc(machine, r.Drains) {
			return fmt.Errorf("%s is not being drained", name)
		}
		r.Desired.Draining = slices.DeleteFunc(r.Desired.Draining, machine.has)
		for _, n := range machine.such(r.Aggregators()) {
			r.Stay(n.Name)
			d.Drop(n.Shard, n.Index)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return o.ForgetOwn()
}

// SetRepairAfter says how long a replica may be silent before the seats give its place to a spare.
func SetRepairAfter(ctx context.Context, o *operator.Operator, after time.Duration) error {
	_, err := o.Begin(ctx, fmt.Sprint("repair after ", after), func(d *operator.Draft, _ *operator.Survey) error {
		if d.Roster.RepairAfter() == after {
			return errDone
		}
		d.Roster.Desired.RepairAfter = after
		return nil
	})
	if err != nil && !errors.Is(err, errDone) {
		return err
	}
	return o.ForgetOwn()
}
