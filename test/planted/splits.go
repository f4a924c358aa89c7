package main

import "keelstone.example/keelstone/test/sim"

var splitBugs = []bug{
	plant("leader-offers-a-split-that-is-called-off", "internal/shard/propose/slice.go", `st.offer.Split = nil`, ``).in(sim.Doublings),
	plant("leader-keeps-offering-a-split-that-is-called-off", "internal/shard/propose/slice.go", `if s.dropCancelledSplit(st) {`, `if false {`).
		by("internal/shard", "TestASplitThatIsCalledOffAfterItsOfferIsNotOfferedAgain"),
	plant("range-stays-shut-after-a-cancelled-split", "internal/shard/admit/admitter.go", "a.findLast()\n\tcut :=", `cut :=`).
		by("internal/shard", "TestALoggedSplitThatIsCalledOffLeavesTheRangeWithItsShard"),
	plant("cancelling-drops-a-shard-that-was-born", "internal/cluster/roster/splits.go", "return born\n", "return born && false\n").in(sim.Doublings),
	plant("seats-vote-for-a-split-that-is-called-off", "internal/consensus/attest/move.go", `nodes.CallsOff(m.Split.Shard)`, `false`).
		by("internal/certifier", "TestASplitThatIsCalledOffGetsNoVote"),
	plant("seats-prepare-a-split-far-ahead", "internal/certifier/vote.go", `p.Next != nil || splits`, `p.Next != nil || splits && false`).
		by("internal/certifier", "TestASplitGetsNoVoteBeyondTheRoundsInFlight"),
	plant("shard-that-is-called-off-stops-sequencing", "internal/cluster/roster/candidates.go", `born || len(cut) == 0 {`,
		`(born || len(cut) == 0) && !r.CallsOff(shard) {`).by("internal/cluster/roster", "TestQuorumsShareAShardThroughACallingOff"),
	plant("shard-sequences-before-its-split", sequencerFolder+"/candidate.go", `c.born() && c.host.Fit()`, `c.host.Fit()`).
		by(sequencerFolder, "TestAReplicaSequencesOnlyOnceItsSplitIsCertified"),
	plant("queued-replica-is-ready-too-soon", "internal/shard/status.go", `r.roundsCaughtUp && `, ``).
		by("internal/shard", "TestAReplicaThatAwaitsItsTurnIsReadyOnlyOnceItHasTheNewestRound"),
}
