package main

import (
	"slices"
	"time"

	"keelstone.example/keelstone/test/testnet"
)

// oldRounds is how long the old release runs alone, so that its leaf stores have journals and, under load, merged runs.
const oldRounds = 50

// upgrade takes a network from the old release to the program under test. Even
// episodes follow docs/operating.md. Odd ones crash every node first, so that
// each must open what the old release wrote with no running peer to copy from.
// Bench stays on the old release, as clients do.
func (e *episode) upgrade() {
	e.Await("the old release to write its data", func() bool { return e.round() >= oldRounds })
	e.Binary = e.binary
	if e.number%2 == 1 {
		e.mayExpire(false)
		testnet.Kill(e.Nodes("")...)
		for _, n := range slices.Concat(e.Nodes("certifier"), e.Nodes("aggregator")) {
			e.logf("%s", e.MustRun("check", n.Dir).Stdout)
		}
		return
	}
	e.upgradeInTurn(e.Nodes("certifier"))
	for shard := range e.Shards() {
		e.upgradeInTurn(append(e.followers(shard), e.Leader(shard)))
		e.progress()
	}
	e.upgradeInTurn(e.Nodes("gateway"))
}

func (e *episode) upgradeInTurn(nodes []*node) {
	for _, n := range nodes {
		e.AwaitReady(e.Nodes("")...)
		n.Stop()
		if !slices.Contains(e.Nodes("gateway"), n) {
			e.logf("%s", e.MustRun("check", n.Dir).Stdout)
		}
		e.restart(n)
		e.linger(time.Second)
	}
}

// requireWhole fails if a replica has made up for unreadable data from its peers.
func (e *episode) requireWhole() {
	for _, n := range e.Nodes("aggregator") {
		for _, metric := range []string{"leafstore_damage_total", "aggregator_repairs_total", "log_damaged_entries_total"} {
			if count := n.Metric("keelstone_" + metric); count > 0 {
				e.Fatalf("%s has %s %v", n.Name, metric, count)
			}
		}
	}
}
