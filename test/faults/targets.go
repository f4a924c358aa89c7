package main

import (
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/test/testnet"
)

type (
	node     = testnet.Node
	fault    = testnet.Fault
	scenario = func(*episode)
)

// scenarios are all the faults, by name. One leaves its fault in place, and the episode heals it.
var scenarios = map[string]scenario{}

// A target picks nodes that the network must be able to do without.
var targets = map[string]func(*episode) []*node{
	"leader":     func(e *episode) []*node { return []*node{e.Leader(e.anyShard())} },
	"follower":   func(e *episode) []*node { return e.pick(1, e.followers(e.anyShard())) },
	"certifiers": func(e *episode) []*node { return e.pick(2, e.Nodes("certifier")) },
	"gateway":    func(e *episode) []*node { return e.pick(1, e.Nodes("gateway")) },
}

// storers are the targets that have disks.
var storers = []string{"leader", "follower", "certifiers"}

// forEach adds the scenario name-TARGET for each target.
func forEach(name string, targetNames []string, run func(*episode, []*node)) {
	for _, target := range targetNames {
		scenarios[name+"-"+target] = func(e *episode) {
			nodes := targets[target](e)
			e.logf("%s", names(nodes))
			run(e, nodes)
		}
	}
}

// anyShard favours shard 0, which has the first sequencer.
func (e *episode) anyShard() int { return max(0, e.rng.IntN(e.Shards()+1)-1) }

func (e *episode) allShards() (all []int) {
	for shard := range e.Shards() {
		all = append(all, shard)
	}
	return all
}

// minority is how many replicas a shard can do without.
func (e *episode) minority(shard int) int { return len(e.Replicas(shard)) / 2 }

func (e *episode) followers(shard int) []*node { return without(e.Replicas(shard), e.Leader(shard)) }

func (e *episode) pick(n int, nodes []*node) []*node {
	e.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:n]
}

func without(nodes []*node, left ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(left, n) })
}

func names(nodes []*node) string {
	var list []string
	for _, n := range nodes {
		list = append(list, n.Name)
	}
	return strings.Join(list, " ")
}

func isReplica(n *node) bool { return strings.HasPrefix(n.Name, "aggregator") }

func set(nodes []*node, name string, f fault) {
	for _, n := range nodes {
		n.Set(name, f)
	}
}

// separate loses all that the first nodes send to the second.
func separate(from, to []*node) {
	for _, receiver := range to {
		set(from, "link.out."+receiver.Name, fault{})
	}
}

// readyLag is how many rounds a ready replica may be behind, and gaugeLag how
// old its metrics may be.
const (
	readyLag = 2
	gaugeLag = time.Second
)

// restart starts those nodes that are down. A replica must not be ready before
// it has applied the rounds that were certified when it started.
func (e *episode) restart(nodes ...*node) {
	down := slices.DeleteFunc(slices.Clone(nodes), (*node).Running)
	if len(down) == 0 {
		return
	}
	certified := e.round()
	e.logf("starting %s at round %d", names(down), certified)
	for _, n := range down {
		n.Start()
	}
	for _, n := range down {
		e.AwaitReady(n)
		for readyAt := time.Now(); isReplica(n) && n.Round()+readyLag < certified; time.Sleep(gaugeLag / 10) {
			if time.Since(readyAt) > gaugeLag {
				e.Fatalf("%s is ready at round %d, and round %d was certified before it started", n.Name, n.Round(), certified)
			}
		}
	}
}
