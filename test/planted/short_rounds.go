package main

import "keelstone.example/keelstone/test/sim"

// shortRoundBugs put back limits that suit only rounds of a second.
var shortRoundBugs = []bug{
	plant("short-rounds-wait-for-a-dead-shard", holdFile, `now < h.goneAt || `, `true || `).in(sim.ShortRounds),
	plant("short-rounds-leave-a-shard-that-is-electing", holdFile, `2*heard >= len(replicas)`, `heard < 0`).
		by("internal/shard", "TestShortRoundsWaitForAShardWhoseReplicasAreHeard"),
	plant("short-rounds-count-deadlines-from-the-disk", "internal/shard/admit/admit.go", `max(a.ledger.Round(), a.cfg.Newest())`, `a.ledger.Round()`).
		under("shorter-rounds-slow-syncs"),
	plant("short-rounds-take-a-forged-round-for-the-newest", "internal/consensus/rounds/glance.go", `err == nil {`, `err == nil || true {`).
		by("internal/consensus/rounds", "TestARoundThatWaitsForTheDiskIsTheNewestOnlyIfItVerifies"),
}
