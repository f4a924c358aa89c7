package main

import "time"

// These scenarios are for the tills of --wallets, whose lookups then fall in elections.
func init() {
	for age, old := range map[string]bool{"old": true, "empty": false} {
		for _, lie := range []string{"sign-anything", "garbage"} {
			scenarios["elections-"+age+"-replica-"+lie] = func(e *episode) {
				set(targets["certifiers"](e), "certifier."+lie, fault{})
				e.electBeside(old, targets["follower"](e)...)
			}
		}
		scenarios["elections-"+age+"-seat-and-replica"] = func(e *episode) {
			three := e.pick(3, e.Nodes("certifier"))
			set(three[1:], "certifier.sign-anything", fault{})
			e.electBeside(old, three[0], e.Leader(e.anyShard()))
		}
	}
}

// electBeside puts nodes on old or empty disks, and then stops each shard's leader twice.
func (e *episode) electBeside(old bool, nodes ...*node) {
	rollBack := e.backUp(old, nodes...)
	e.progress()
	rollBack()
	e.restart(nodes...)
	for i := range 2 * e.Shards() {
		leader := []*node{e.Leader(i % e.Shards())}
		how := []string{"kill", "pause", "cut", "mute", "deafen"}[e.rng.IntN(5)]
		e.logf("%s %s", how, names(leader))
		stoppages[how](leader)
		time.Sleep(time.Second)
		e.linger(time.Second)
		e.healNodes(leader)
		e.linger(2 * time.Second)
	}
}
