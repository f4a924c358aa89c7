package main

import (
	"fmt"
	"slices"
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
			e.cutSequencer(ways)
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

// cutSequencer parts the sequencer from another shard, and wants of the lease what hinderLeader does of the lead.
func (e *episode) cutSequencer(ways []string) {
	hindered, from := e.Sequencer(), e.Replicas(e.Shards()-1)
	if slices.Contains(from, hindered) {
		from = e.Replicas(0)
	}
	e.logf("%s", hindered.Name)
	cutting(ways, from)(hindered)
	began := time.Now()
	e.Await("another replica to sequence", func() bool { return e.Sequencer() != hindered })
	took := time.Since(began)
	e.logf("the lease moved after %v", took)
	if took > moveLimit {
		e.Fatalf("%s kept the lease for %v", hindered.Name, took)
	}
	e.throughout(deadlineRounds*e.probes.network.RoundLength, hindered.Name+" does not sequence", func() bool { return e.Sequencer() != hindered })
	e.progress()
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
		e.cutSequencer([]string{"in", "out"})
		return
	}
	parent := e.Shards() - 1
	leader := e.Leader(parent)
	for i := range e.replicas {
		leader.Set(fmt.Sprintf("link.in.aggregator-%d-%d", e.Shards(), i), fault{})
	}
	e.change(e.replicas, func([]*node) {}, "split", "--shard", strconv.Itoa(parent), "--replicas", strconv.Itoa(e.replicas))
}
