package changes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/planner"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/ops/supervisor"
)

// A move, a growth and a drain each sign what is to be. If the operator names the machines, the same roster lists the
// learners, and otherwise the seats choose among the spares. Either way the seats take every later step by themselves.

// hostsOrSpares returns the hosts that were given, or on many machines the spares, but for any that are lost.
func hostsOrSpares(ctx context.Context, o *operator.Operator, hosts []setup.Host, lost func(roster.Machine) bool) ([]setup.Host, error) {
	if hosts != nil || !o.Spread() {
		return hosts, nil
	}
	hosts = slices.DeleteFunc(o.Spares(ctx), func(h setup.Host) bool {
		m, _ := operator.JoinedAs(o.Roster, h.Name)
		return lost != nil && lost(m)
	})
	if len(hosts) == 0 {
		return nil, errors.New("no machine that has joined answers and has room: add one, or say where with --hosts")
	}
	return hosts, nil
}

// checkSpares reports why the seats could find no machine for a place.
func checkSpares(r *roster.Roster, shard uint16, index int) error {
	if len(planner.Spares(r, shard, index)) > 0 {
		return nil
	}
	err := fmt.Errorf("no spare can take %s: add one with `keelstone machine add`, or name a host", roster.AggregatorName(shard, index))
	for _, m := range r.Machines[:min(len(r.Machines), 8)] {
		err = fmt.Errorf("%w\n  %s: %w", err, m.Name, r.CheckSpare(m, shard, index))
	}
	return err
}

const renamePatience = 30 * time.Second

// progress says once of each learner how far it has come.
type progress struct {
	*operator.Operator
	said map[string]bool
	seen map[string]time.Time // when each place first had its new holder
}

func newProgress(o *operator.Operator) progress {
	return progress{o, map[string]bool{}, map[string]time.Time{}}
}

// awaited says what a place waits for. It is empty once that has its new replica, and that is ready.
func (p progress) awaited(s *operator.Survey, shard uint16, index int) string {
	r := p.Roster
	name := roster.AggregatorName(shard, index)
	holder, held := r.Node(name)
	learner, learning := r.Learner(shard, index)
	switch planned := r.Planned(shard, index); {
	case !planned && !held: // it has been called off
		return ""
	case planned && !learning:
		return "a spare to be chosen for " + name + " (`keelstone status` says what stands in the way)"
	case planned && !s.Current[learner.Name]:
		return learner.Name + " to start on " + learner.Home()
	case planned:
		p.once(fmt.Sprintf("%s runs at %s, and copies shard %d", learner.Name, learner.Address, shard))
		return learner.Name + " to catch up and take its place"
	}
	p.once(fmt.Sprintf("%s is now at %s", name, holder.Address))
	if p.seen[name].IsZero() {
		p.seen[name] = time.Now()
	}
	// A supervisor renames the folder at once, unless someone else has started its node.
	if !s.Ready[name] || supervisor.WillRename(p.FolderOf(holder)) && time.Since(p.seen[name]) < renamePatience {
		return name + " to be ready"
	}
	return ""
}

func (p progress) once(line string) {
	if !p.said[line] {
		p.said[line] = true
		p.Say(line)
	}
}

// awaitPlaces waits until each of some replicas' places has its new holder, and returns those.
func awaitPlaces(ctx context.Context, o *operator.Operator, places []roster.Node) (holders []roster.Node, err error) {
	p, settled := newProgress(o), false
	err = o.Follow(ctx, "the new replicas to start and catch up", func(s *operator.Survey) (what string, _ error) {
		for _, n := range slices.Backward(places) {
			if awaited := p.awaited(s, n.Shard, n.Index); awaited != "" {
				what = awaited
			}
		}
		// A folder may have been renamed since the survey, so another must show that its replica has started again.
		if again := what == "" && !settled; again {
			settled = true
			return "the new replicas to be ready", nil
		}
		settled = what == ""
		return what, nil
	})
	for _, n := range places {
		holder, held := o.Roster.Node(n.Place())
		if !held && err == nil {
			err = fmt.Errorf("another change has called off %s", n.Place())
		}
		holders = append(holders, holder)
	}
	return holders, err
}
