package main

import (
	"slices"

	"keelstone.example/keelstone/test/testnet"
)

// oldRounds is how long the old release runs alone, so that its leaf stores have journals and, under load, merged runs.
const oldRounds = 50

// upgrade takes a network from the old release to the program under test. Two
// releases do not talk, so every node stops first, and each must open what the
// old one wrote with no running peer to copy from. Even episodes stop them as
// docs/tasks/restart.md says, and odd ones crash them. Bench stays on the old
// release, as clients do.
func (e *episode) upgrade() {
	e.Await("the old release to write its data", func() bool { return e.round() >= oldRounds })
	e.Binary = e.binary
	e.mayExpire(false, e.allShards()...)
	if e.number%4 == 3 {
		e.logf("only the old log's record and the seats' votes know of the last round")
		for _, n := range e.Replicas(0) {
			n.MayDie()
			n.Set("sequencer.kill.certified", fault{})
		}
		e.Await("shard 0 to lose its majority", func() bool {
			return len(slices.DeleteFunc(e.Replicas(0), (*node).Running)) > e.minority(0)
		})
	}
	if e.number%2 == 1 {
		testnet.Kill(e.Nodes("")...)
	} else {
		for _, n := range slices.Concat(e.Nodes("gateway"), e.Nodes("aggregator"), e.Nodes("certifier")) {
			n.Stop()
		}
	}
	for _, n := range slices.Concat(e.Nodes("certifier"), e.Nodes("aggregator")) {
		e.logf("%s", e.MustRun("check", n.Dir).Stdout)
	}
	e.MustRun("token", "open", "--dir", e.Folder()) // an old network has no tokens file, which now closes it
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
