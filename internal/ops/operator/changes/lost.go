package changes

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
)

// Loss names what is gone for good.
type Loss struct {
	Sites, Machines, Nodes []string
	// After, if set, is a roster version that the loss came after. It tells this loss from an earlier one of the same names.
	After uint64
}

// request is the same however the names are ordered or capitalised, so that the command is known when it is run again.
func (l Loss) request(hosts []setup.Host) string {
	tidy := func(names []string) []string {
		return slices.Compact(slices.Sorted(strings.FieldsSeq(strings.ToLower(strings.Join(names, " ")))))
	}
	request := fmt.Sprintf("rebuild the sites %v, machines %v and nodes %v on %v", tidy(l.Sites), tidy(l.Machines), tidy(l.Nodes), hosts)
	if l.After != 0 {
		request += fmt.Sprint(" after ", l.After)
	}
	return request
}

// covers reports whether a machine is said to be lost. Its service may answer all the same.
func (l Loss) covers(m roster.Machine) bool {
	isIt := func(name string) bool { return strings.EqualFold(name, m.Name) || strings.EqualFold(name, m.Host) }
	return slices.ContainsFunc(l.Machines, isIt) || slices.ContainsFunc(l.Sites, func(site string) bool { return strings.EqualFold(site, m.Site) })
}

// find lists the lost servers. Every name must match one, since a typo would leave part of a site unreplaced.
func (l Loss) find(r *roster.Roster) ([]roster.Node, error) {
	lost := map[string]bool{}
	for _, by := range []struct {
		names []string
		of    func(roster.Node) []string
		none  string
	}{
		{l.Sites, func(n roster.Node) []string { return []string{n.Site} }, "is in the site"},
		{l.Machines, func(n roster.Node) []string { return []string{n.Machine(), n.On} }, "is on the machine"},
		{l.Nodes, func(n roster.Node) []string { return []string{n.Name} }, "is called"},
	} {
		for _, name := range by.names {
			matches := func(word string) bool { return name != "" && strings.EqualFold(word, name) }
			found := slices.DeleteFunc(r.Servers(), func(n roster.Node) bool { return !slices.ContainsFunc(by.of(n), matches) })
			if len(found) == 0 {
				return nil, fmt.Errorf("no node %s %q, which may have been replaced already; `keelstone roster show` lists the nodes", by.none, name)
			}
			for _, n := range found {
				lost[n.Name] = true
			}
		}
	}
	return slices.DeleteFunc(r.Servers(), func(n roster.Node) bool { return !lost[n.Name] }), nil
}

// ReplaceLost gives the name of every lost node to a new one on hosts, and waits until those work. Certifiers
// get a roster of their own, so that the rest need not wait for approvals. It returns them. A certifier keeps its key, and so the committee stays as it is; the others get new keys.
//
// Only the wait needs the operator's key after the folders are written. The nodes finish by themselves.
func ReplaceLost(ctx context.Context, o *operator.Operator, loss Loss, hosts []setup.Host) ([]roster.Node, error) {
	if err := o.CheckPlaces("--hosts", hosts...); err != nil {
		return nil, err
	}
	kept := new(keptCopies)
	change, err := o.Begin(ctx, loss.request(hosts), func(d *operator.Draft, s *operator.Survey) error {
		lost, err := loss.find(d.Roster)
		if err != nil {
			return err
		}
		hosts, err := hostsOrSpares(ctx, o, hosts, loss.covers)
		if err != nil {
			return err
		}
		if err := planSuccessors(o, d, s, lost, hosts); err != nil {
			return err
		}
		return checkSurvivors(ctx, o, s, lost, kept)
	})
	if err != nil {
		return nil, err
	}
	o.Say(stepsAfter(o, change))
	successors, working := slices.Clone(change.Joining), map[string]bool{}
	return successors, o.Await(ctx, "the new nodes to start and catch up", func(s *operator.Survey) bool {
		for i, n := range change.Joining {
			if n.Role == roster.Learner && !o.Roster.Planned(n.Shard, n.Index) { // the seats may have gone on to another spare
				n, _ = o.Roster.Node(n.Place())
			}
			if !working[n.Name] && len(n.Key) > 0 && s.Works(n) {
				successors[i], working[n.Name] = n, true
				o.Say(fmt.Sprintf("%s runs at %s (%d of %d)", n.Name, n.Address, len(working), len(change.Joining)))
			}
		}
		return len(working) == len(change.Joining)
	})
}

func among(nodes []roster.Node) func(roster.Node) bool {
	return func(n roster.Node) bool {
		return slices.ContainsFunc(nodes, func(other roster.Node) bool { return other.Name == n.Name })
	}
}

// planSuccessors places a successor for each lost node, and refuses a layout that is weaker than the last.
func planSuccessors(o *operator.Operator, d *operator.Draft, s *operator.Survey, lost []roster.Node, hosts []setup.Host) (err error) {
	lost = slices.DeleteFunc(slices.Clone(lost), func(n roster.Node) bool {
		// A lost learner needs a successor only if the operator has asked for its place, and for nothing else to fill that.
		needless := n.Role == roster.Learner && (!d.Roster.Planned(n.Shard, n.Index) || among(lost)(roster.NewNode(roster.Aggregator, n.Shard, n.Index)))
		if needless {
			d.Drop(n.Shard, n.Index)
		}
		return needless
	})
	var placed map[string]setup.Host
	if hosts != nil {
		if placed, err = d.Place(lost, hosts); err != nil {
			return err
		}
	}
	for _, old := range lost {
		// A machine starts a node the moment that it is listed, which is safe only for a learner: see operator.awaitOldReplicas.
		holder, held := d.Roster.Node(old.Place())
		if host := placed[old.Name]; held && (old.Role == roster.Learner || old.Role == roster.Aggregator && d.HasJoined(host) && !s.Unborn(old.Shard)) {
			_, err = d.Succeed(holder, host)
			d.Replaced = append(d.Replaced, holder)
		} else {
			err = o.PlanSuccessor(d, old, host)
		}
		if err != nil {
			return err
		}
	}
	if err := o.CheckSites(d); err != nil || o.AllowFragile || !o.Spread() {
		return err
	}
	return checkMachines(o.Wanted(), d)
}

// checkMachines refuses a draft in which one machine could stop something that none could stop before.
func checkMachines(before *roster.Roster, d *operator.Draft) error {
	stops := func(r *roster.Roster, with roster.Node) []string {
		return setup.Stops(r.Settled(), func(n roster.Node) bool { return strings.EqualFold(n.Machine(), with.Machine()) })
	}
	var fragile []string
	for _, n := range slices.Concat(d.Replaced, d.Joining) {
		fragile = append(fragile, stops(before, n)...)
	}
	for _, n := range d.Joining {
		for _, what := range stops(d.Roster, n) {
			if !slices.Contains(fragile, what) {
				return fmt.Errorf("losing %s alone would then stop %s: list more machines, or accept the risk with --allow-fragile", n.Machine(), what)
			}
		}
	}
	return nil
}
