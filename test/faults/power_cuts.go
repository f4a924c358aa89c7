package main

import (
	"fmt"
	"os"
	"time"
)

// powerCutScenarios destroy a shard in a loss of power to every node, while certification is slow.
// Each is given a way to take the archive away, and to bring it back.
var powerCutScenarios = map[string]scenario{
	"power-cut-archive-up":   func(e *episode) { e.losePowerAndShard(func(_, _ func()) {}) },
	"power-cut-archive-away": func(e *episode) { e.losePowerAndShard(func(away, _ func()) { away() }) },
	"power-cut-archive-slow": func(e *episode) {
		e.losePowerAndShard(func(away, back func()) { // so the power fails while it is catching up
			away()
			e.progress()
			back()
		})
	},
	"power-cut-after-split": func(e *episode) {
		e.split(func([]*node) {})
		e.losePowerAndShard(func(away, _ func()) { away() })
	},
}

func (e *episode) losePowerAndShard(spoilArchive func(away, back func())) {
	e.startArchive()
	place, aside, isAway := e.Path("archive"), e.Path("archive.away"), false
	back := func() {
		if isAway {
			e.must(os.Rename(aside, place))
		}
		isAway = false
	}
	set(e.Nodes("aggregator"), "sequencer.slow", fault{Duration: fmt.Sprintf("%dms", 1500+e.rng.IntN(1500))})
	spoilArchive(func() {
		e.must(os.Rename(place, aside))
		isAway = true
	}, back)
	e.linger(4 * time.Second)
	powerLossEverywhere(e)

	shards := []int{e.anyShard()}
	e.loseLogs(shards)
	e.recoverShards(shards, func() {
		back()
		for _, n := range without(e.Nodes(""), e.replicasOf(shards)...) {
			n.Start()
		}
		e.AwaitReady(e.Nodes("certifier")...)
		if shards[0] != 0 || e.Shards() > 2 { // most candidates are left, and wait for the lost replicas, which might have later rounds
			left := without(e.Nodes("aggregator"), e.replicasOf(shards)...)
			e.Await("the other shards to ask for their operators' word", func() bool { return e.allSay(left, "resume --last-state") })
			e.resume(left)
			e.AwaitReady(left...)
		}
	})
	// The lost log's deadlines are still to come. Their outcomes must be judged, and not cut short by the end of the load.
	time.Sleep(14 * time.Second)
}
