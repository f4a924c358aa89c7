package main

import "keelstone.example/keelstone/test/sim"

const (
	holdFile = "internal/consensus/fence/hold.go"
	duesFile = "internal/shard/propose/dues.go"
)

var holdBugs = []bug{
	plant("hold-never-asked-for", "internal/shard/term.go", `r.log.SetDues(t.proposer.Dues)`, ``).in(sim.HeldRounds),
	plant("hold-left-to-the-sequencer", "internal/certifier/hold.go", `len(holds) > 0`, `false`).
		by("internal/certifier", "TestASequencerCannotLeaveOutAShardWhoseSpendsAreDue"),
	plant("hold-has-no-limit", holdFile, `h.spent += min(now-h.askedAt, longestCharge)`, ``).
		by("internal/shard", "TestAStuckShardHoldsTheOthersOnlyForItsAllowance"),
	plant("hold-for-a-dead-shard", holdFile, `!r.isUp(span.Shard)`, `r.holders[span.Shard] == nil`).
		by("internal/shard", "TestAShardThatDiesWithAcceptedSpendsHoldsNoRound"),
	plant("hold-for-a-hung-log", duesFile, `proposed = proposed[:next]`, ``).
		by("internal/shard", "TestALogThatHangsHoldsNoRound"),
	plant("hold-waits-for-a-finished-slice", duesFile, `l.KeepOverlays(depth)`, ``).
		by("internal/shard", "TestTheLastRoundWaitsForAShardThatIsUp"),
	plant("hold-charged-by-a-seat-that-cannot-attest", "internal/certifier/hold.go", `c.crew.Works(shard) && `, ``).
		by("internal/certifier", "TestASeatThatCannotAttestHoldsARoundForAsLongAsThatLasts"),
	plant("hold-forgotten-at-a-start", "internal/consensus/fence/registry.go", `r.presumeDues()`, ``).
		by("internal/certifier", "TestAStartingCertifierHoldsTheRoundUntilItKnowsTheDues"),
	plant("hold-charged-while-three-seats-are-away", "internal/certifier/hold.go", `!m.Excused && `, ``).
		by("internal/sequencer", "TestAWaitForSeatsThatCannotAttestCostsTheShardNothing"),
	plant("hold-never-ends-at-a-minority", "internal/sequencer/attempt.go", `s.waitForRefuser(from, m.Round)`, ``).
		by("internal/sequencer", "TestAHoldRunsOutAtAMinorityWhoseVotesAreNeeded"),
	plant("hold-ignored-by-the-sequencer", "internal/sequencer/hold.go", `return !willing.Quorum()`, `return false`).
		by("internal/sequencer", "TestASlowShardIsNotStarvedByShortRounds"),
	plant("held-slice-never-asked-for", "internal/certifier/check/attest.go", `if step.Round > s.wanted && `, `if false && `).
		by("internal/certifier/check", "TestALostSliceIsAskedForThoughTheNextRoundsIsOverdueToo"),
}
