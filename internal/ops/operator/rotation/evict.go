package rotation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
)

// A stranger's replicas may hold spends that no others do. So they give up their names
// one at a time, while the operator's own copy from them.

// withheldFor is how long a stranger must give nothing before --force shuts it out.
const withheldFor = 10 * time.Second

type eviction struct {
	*operator.Operator
	how Options
	// withheldSince is when each stranger was first seen silent or unwilling, if it has been so since.
	withheldSince map[string]time.Time
	reclaimedAny  map[uint16]bool
}

func evictStrangers(ctx context.Context, o *operator.Operator, how Options) error {
	e := &eviction{Operator: o, how: how, withheldSince: map[string]time.Time{}, reclaimedAny: map[uint16]bool{}}
	if err := keepReplicas(o, how.Keep); err != nil {
		return err
	}
	for {
		own, err := o.Own()
		if err != nil {
			return err
		}
		strangers := operator.StrangersIn(o.Roster.Aggregators(), own)
		if len(strangers) == 0 {
			break
		}
		step := e.evict
		if holdsOnlyCopy(strangers[0], o.Roster, own) {
			step = e.accompany
		}
		if err := step(ctx, strangers[0], own); err != nil {
			return err
		}
	}
	return o.Await(ctx, "the replicas that got their names back to catch up", func(s *operator.Survey) bool {
		for shard := range e.reclaimedAny {
			if !s.Unborn(shard) && !how.Force && !e.abandons(shard) && !s.ReadyOrDown(o.Roster.Replicas(shard)) {
				return false
			}
		}
		return true
	})
}

// keepReplicas makes the named replicas the operator's own, if an earlier run has left them to be evicted.
func keepReplicas(o *operator.Operator, names []string) error {
	own, err := o.Own()
	if err != nil {
		return err
	}
	for _, n := range operator.StrangersIn(o.Roster.Aggregators(), own) {
		if slices.Contains(names, n.Name) {
			claim(own, n, o.Roster)
		}
	}
	return o.KeepOwn(own)
}

// holdsOnlyCopy reports whether a stranger is alone in its shard, and may have served it.
// One that only took the name of the operator's replica has had no log to serve.
func holdsOnlyCopy(stranger roster.Node, now, own *roster.Roster) bool {
	restart, _ := now.RestartOf(stranger.Shard)
	ownRestart, _ := own.RestartOf(stranger.Shard)
	return len(now.Replicas(stranger.Shard)) == 1 && (len(own.Replicas(stranger.Shard)) == 0 || restart != ownRestart)
}

// evict gives the name of a stranger, or of another in its shard, back to the operator's replica, or to a new one.
func (e *eviction) evict(ctx context.Context, stranger roster.Node, own *roster.Roster) error {
	what := fmt.Sprintf("your replicas of shard %d to copy what a stranger's hold "+
		"(--force shuts out those that are silent or refuse, and --abandon %[1]d all)", stranger.Shard)
	err := e.Await(ctx, what, func(s *operator.Survey) (mayGo bool) {
		stranger, mayGo = e.choose(s, stranger.Shard, own)
		return mayGo
	})
	if err != nil {
		return err
	}
	e.Ask("evict " + stranger.Name)
	d := e.NewDraft(ctx, e.Request)
	d.Evicted = &stranger
	mine, listed := own.Node(stranger.Name)
	if listed {
		if err := checkDecided(e.Operator, e.how, mine); err != nil {
			return err
		}
	}
	returns := listed && mayReturn(e.Operator, e.how, mine)
	if returns {
		d.Roster.Reinstate(mine)
	} else if err := e.planSuccessor(d, stranger, own); err != nil {
		return err
	} else if listed {
		d.Leaving = &mine // a copy of its folder may lie where the successor's goes
		e.Say(fmt.Sprintf("%s is not brought back, so that key stays shut out, and a new replica takes the name", mine.Name))
	}
	if err := e.Commit(d); err != nil {
		return err
	}
	operator.CrashPoint("evicting")
	e.reclaimedAny[stranger.Shard] = true
	if err := e.Enact(ctx, d); err != nil {
		return err
	}
	e.Say(stranger.Name + " is yours again")
	if returns && mine.Address != nowhere {
		return awaitReturn(ctx, e.Operator, mine)
	}
	return e.Await(ctx, stranger.Name+" to start", func(s *operator.Survey) bool { return returns || s.Current[stranger.Name] })
}

// choose returns which of a shard's strangers goes next, and whether it may go now.
func (e *eviction) choose(s *operator.Survey, shard uint16, own *roster.Roster) (roster.Node, bool) {
	state := shardState{replicas: e.Roster.Replicas(shard), standing: map[string]standing{}}
	state.strangers = operator.StrangersIn(state.replicas, own)
	for _, n := range state.replicas {
		if _, unanswered := s.Down[n.Name]; s.Current[n.Name] {
			state.standing[n.Name] = standingOf(s.CaughtUp[n.Name])
		} else if !unanswered {
			state.standing[n.Name] = unwilling
		}
	}
	next := state.next()
	return next, e.givesUp(state, next, time.Now()) || s.Unborn(shard) || state.canSpare(next)
}

// givesUp reports whether the operator has said to do without what a stranger holds. Force may have been
// given for another shard, or for a node that keeps the old key, so it spares one that is being copied.
func (e *eviction) givesUp(state shardState, stranger roster.Node, now time.Time) bool {
	for _, n := range state.strangers {
		if !state.withheld(n) {
			delete(e.withheldSince, n.Name)
		} else if e.withheldSince[n.Name].IsZero() {
			e.withheldSince[n.Name] = now
		}
	}
	since, withheld := e.withheldSince[stranger.Name]
	return e.abandons(stranger.Shard) || e.how.Force && withheld && now.Sub(since) >= withheldFor
}

func (e *eviction) abandons(shard uint16) bool { return slices.Contains(e.how.Abandon, uint(shard)) }

// accompany adds two replicas to a shard that a stranger holds alone, so that it can be copied.
func (e *eviction) accompany(ctx context.Context, stranger roster.Node, own *roster.Roster) error {
	e.Ask(operator.AccompanyRequest + stranger.Name)
	d := e.NewDraft(ctx, e.Request)
	d.Joining = roster.NewReplicas(stranger.Shard, 1, 3)
	if err := d.Enlist(hostsOf(own.Aggregators())); err != nil {
		return err
	}
	if err := e.Commit(d); err != nil {
		return err
	}
	if err := e.Enact(ctx, d); err != nil {
		return err
	}
	return e.Await(ctx, fmt.Sprintf("the new replicas of shard %d to start", stranger.Shard), func(s *operator.Survey) bool {
		return !slices.ContainsFunc(d.Joining, func(n roster.Node) bool { return !s.Current[n.Name] })
	})
}

// hostsOf lists the machines that run some nodes.
func hostsOf(nodes []roster.Node) []setup.Host {
	var hosts []setup.Host
	for _, n := range nodes {
		if !slices.ContainsFunc(hosts, func(h setup.Host) bool { return h.Name == setup.HostOf(n) && h.Site == n.Site }) {
			hosts = append(hosts, setup.Host{Name: setup.HostOf(n), Site: n.Site})
		}
	}
	return hosts
}

// planSuccessor gives a name to a new replica, as the operator has none for it. It avoids the machines
// of replicas that were moved away, which the operator may no longer have.
func (e *eviction) planSuccessor(d *operator.Draft, stranger roster.Node, own *roster.Roster) error {
	inUse := slices.DeleteFunc(own.Aggregators(), func(n roster.Node) bool { return !e.Roster.Lists(n.Name, n.Key) || n.Address == nowhere })
	if len(inUse) == 0 {
		inUse = own.Aggregators()
	}
	placed, err := setup.Place([]roster.Node{stranger}, own.Servers(), hostsOf(inUse))
	if err != nil {
		return err
	}
	err = d.Replace(stranger, nil, placed[stranger.Name])
	d.Leaving = nil // it has no folder here
	return err
}

// claim adds to own a node of held that another copy of the folder made.
func claim(own *roster.Roster, n roster.Node, held *roster.Roster) {
	if _, ours := own.Machine(n.On); !ours {
		n.On = ""
	}
	own.Reinstate(n)
	if restart, ok := held.RestartOf(n.Shard); ok && n.Role == roster.Aggregator {
		own.SetRestart(restart)
	}
}
