package main

import (
	"fmt"
	"strconv"
	"time"
)

// moveLimit is how long a leader that cannot serve may keep the lead from one that can.
const moveLimit = 3 * time.Second

// In these scenarios a leader cannot serve, and its followers could.
func init() {
	for name, ways := range map[string][]string{"cut-from": {"in", "out"}, "deaf-to": {"in"}, "mute-to": {"out"}} {
		scenarios["leader-"+name+"-gateways"] = func(e *episode) {
			e.hinderLeader(e.anyShard(), cutting(ways, e.Nodes("gateway")))
		}
		scenarios["leader-"+name+"-checkers"] = func(e *episode) {
			seats := e.pick(3, e.Nodes("certifier"))
			if e.checkers {
				seats = e.checkersOf(seats...)
			}
			e.hinderLeader(e.anyShard(), cutting(ways, seats))
		}
		scenarios["sequencer-"+name+"-a-shard"] = func(e *episode) {
			if e.Shards() == 1 {
				e.split(func([]*node) {})
			}
			e.hinderLeader(0, cutting(ways, e.Replicas(e.Shards()-1)))
		}
	}
	scenarios["leader-short-of-disk"] = leaderShortOfDisk
	scenarios["leader-cut-from-its-split"] = leaderCutFromItsSplit
}

func cutting(ways []string, from []*node) func(*node) {
	return func(n *node) {
		for _, way := range ways {
			for _, other := range from {
				n.Set("link."+way+"."+other.Name, fault{})
			}
		}
	}
}

// hinderLeader wants another replica to lead soon, and for as long as a spend takes to expire.
func (e *episode) hinderLeader(shard int, hinder func(*node)) (hindered *node) {
	hindered = e.Leader(shard)
	e.logf("%s", hindered.Name)
	hinder(hindered)
	began := time.Now()
	e.Await("another replica to lead", func() bool { return e.Leader(shard) != hindered })
	took := time.Since(began)
	e.logf("the lead moved after %v", took)
	if took > moveLimit {
		e.Fatalf("%s kept the lead for %v", hindered.Name, took)
	}
	e.staysAway(hindered, deadlineRounds*e.probes.network.RoundLength)
	return hindered
}

func (e *episode) staysAway(n *node, d time.Duration) {
	e.throughout(d, n.Name+" does not lead", func() bool { return !n.Leads() })
	e.progress()
}

func leaderShortOfDisk(e *episode) {
	const pastGoingHome = 25 * time.Second
	short := func(n *node) { n.Set("disk.short", fault{}) }
	hindered := e.hinderLeader(e.anyShard(), short)
	hindered.Stop()
	e.restart(hindered)
	short(hindered)
	e.staysAway(hindered, pastGoingHome)
}

// leaderCutFromItsSplit needs the split to end while the cut lasts.
func leaderCutFromItsSplit(e *episode) {
	if e.Shards() >= maxShards {
		e.hinderLeader(0, cutting([]string{"in", "out"}, e.Replicas(e.Shards()-1)))
		return
	}
	parent := e.Shards() - 1
	leader := e.Leader(parent)
	for i := range e.replicas {
		leader.Set(fmt.Sprintf("link.in.aggregator-%d-%d", e.Shards(), i), fault{})
	}
	e.change(e.replicas, func([]*node) {}, "split", "--shard", strconv.Itoa(parent), "--replicas", strconv.Itoa(e.replicas))
}
