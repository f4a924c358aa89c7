package main

const vouch = "internal/ops/rollback"

// rollbackBugs are caught by that package's own simulation, in which every node goes back to a snapshot.
var rollbackBugs = []bug{
	plant("cold-start-waits-for-nobody",
		vouch+"/start.go", `unheard := g.poll.awaited(g.standing)`, `var unheard []unheardNode`).
		by(vouch, "TestSnapshotsCertifyNothingThatOneHolderRemembers"),
	plant("cold-start-skips-the-archive",
		vouch+"/start.go", `if wait != "" && (`, `if false && (`).
		by(vouch, "TestSnapshotsCertifyNothingThatOneHolderRemembers"),
	plant("gateway-forgets-its-round",
		vouch+"/memory.go", `m.latest = stored`, `_ = stored`).
		by(vouch, "TestSnapshotsCertifyNothingThatOneHolderRemembers"),
	plant("fork-stops-nobody",
		vouch+"/gate.go", `(g.fork != nil || g.poll != nil ||`, `(g.poll != nil ||`).
		by(vouch, "TestALateHolderStopsSnapshotsThatHaveGoneOn"),
}
