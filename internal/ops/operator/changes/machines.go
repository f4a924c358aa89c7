package changes

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
)

// AddMachines lists the machines whose lines these are, with the nodes that each already holds.
// One that has joined again, after the loss of its disk, gets its new key.
func AddMachines(ctx context.Context, o *operator.Operator, hosts []setup.Host) error {
	var keys []string
	for _, h := range hosts {
		if h.Line == nil {
			return fmt.Errorf("the line of %s is not one that `keelstone join` printed", h.Name)
		}
		keys = append(keys, h.Line.Machine.Key.String())
	}
	return listMachines(ctx, o, "add the machines "+strings.Join(keys, " "), func(r *roster.Roster) (err error) {
		for _, h := range hosts {
			err = errors.Join(err, addMachine(o, r, h))
		}
		return err
	})
}

func addMachine(o *operator.Operator, r *roster.Roster, h setup.Host) error {
	m, sites := h.Joined(), r.Sites()
	old, listed := r.Machine(m.Name)
	switch {
	case listed && !strings.EqualFold(old.Host, m.Host):
		return fmt.Errorf("the machine %s is at %s: have this one join with another --name, or remove that one first", m.Name, old.Host)
	case !o.Spread() && m.Host != "127.0.0.1":
		return fmt.Errorf("this network binds to loopback, so only 127.0.0.1 can join it, and not %s", m.Host)
	case m.Site == "" && len(sites) > 0:
		return fmt.Errorf("%s has no site, and other machines do (%s): add site=NAME to its line", m.Name, strings.Join(sites, ", "))
	case m.Site != "" && len(sites) == 0:
		return errors.New("this network has no sites yet: give its machines theirs with `keelstone sites set` first")
	}
	for _, n := range r.Servers() {
		if !strings.EqualFold(n.Machine(), m.Host) {
			continue
		}
		held := n.On == m.Name || slices.Contains(h.Line.Holds, [32]byte(n.Key))
		service := func(address string) bool { return uint(setup.PortOf(address)-m.Ports.First) < 2 }
		switch {
		case n.Site != m.Site && (held || o.Spread()):
			return fmt.Errorf("%s is in site %s, and not in %s: if it has moved, say so with `keelstone sites set`", m.Host, n.Site, m.Site)
		case service(n.Address) || service(n.Admin):
			return fmt.Errorf("%s uses one of the first two ports of %v: have the machine join with other --ports", n.Name, m.Ports)
		case held:
			n.On = m.Name
			r.Put(n)
		}
	}
	if m.Serial = old.Serial; !reflect.DeepEqual(m, old) {
		r.RemoveMachine(m.Name)
		r.AddMachine(m)
	}
	return nil
}

// RemoveMachine takes a machine that runs no node off the list.
func RemoveMachine(ctx context.Context, o *operator.Operator, name string) error {
	return listMachines(ctx, o, "remove the machine "+name, func(r *roster.Roster) error {
		m, listed := operator.JoinedAs(r, name)
		var names []string
		for _, n := range o.Roster.NodesOn(m.Name) { // which has a certifier until its move is approved
			names = append(names, n.Name)
		}
		if listed && len(names) > 0 {
			return fmt.Errorf("%s still runs %s: drain it if it works, or replace it if it is lost", m.Name, strings.Join(names, ", "))
		}
		if !listed {
			o.Say(fmt.Sprintf("no machine named %s is listed", name))
		}
		r.RemoveMachine(m.Name)
		return nil
	})
}

// listMachines publishes a roster that differs only in its machines, unless the network's already says the same.
func listMachines(ctx context.Context, o *operator.Operator, request string, edit func(*roster.Roster) error) error {
	_, err := o.Begin(ctx, request, func(d *operator.Draft, _ *operator.Survey) error {
		before := d.Roster.Next()
		if err := edit(d.Roster); err != nil || !d.Roster.SaysSameAs(before) {
			return err
		}
		return errDone
	})
	if errors.Is(err, errDone) {
		return nil
	} else if err != nil {
		return err
	}
	return o.ForgetOwn()
}
