package main

import "keelstone.example/keelstone/test/sim"

const (
	fenceFile   = "internal/consensus/fence/restart.go"
	restartFile = "internal/sequencer/restart.go"
	lookFile    = "internal/ops/recovery/newlog/look.go"
)

var restartBugs = []bug{
	plant("restart-without-silence", fenceFile, `r.Silent(s.Shard) && `, ``).in(sim.Restarts),
	plant("restart-of-any-term", fenceFile, ` && r.known(s.Shard).Mark.Term <= s.Replaces`, ``).in(sim.Restarts),
	plant("restart-on-the-word-of-two", restartFile, `!honouring.Quorum()`, `honouring.Len() < 2`).
		by("internal/sequencer", "TestARestartWaitsUntilFiveHonourIt"),
	plant("restart-used-again", restartFile, `span.Term >= restart.At.Term`, `restart.At.Term == 0 || span.Position == restart.At`).in(sim.Restarts),
	plant("restart-below-the-marks", "internal/ops/recovery/newlog/plan.go", `1 << 11, 1 << 32`, `1 << 11, 1`).in(sim.Restarts),
	plant("lost-leaves-built-on", sequencerFolder+"/operator.go", `slices.ContainsFunc(blocks, s.operator.LeavesLost)`, `slices.ContainsFunc(blocks[:0], s.operator.LeavesLost)`).in(sim.Restarts),
	plant("rounds-in-flight-not-awaited", lookFile, `round >= *l.stoppedBy+flushRounds`, `true`).in(sim.Restarts),
	plant("suspended-shard-marked", "internal/consensus/fence/registry.go", `if suspended {`, `if false {`).in(sim.Restarts),
	plant("commit-without-certificates", "internal/sequencer/sealed.go", `m.Certified = above(s.recent, s.attempt.keeps[n.Index])`, ``).in(sim.Restarts),
	plant("tree-loaded-before-its-restart", "internal/shard/load/stages.go", `restart.Awaits(round.Cut)`, `restart.Awaits(round.Cut) && false`).in(sim.Restarts),

	plant("attested-and-not-kept", "internal/certifier/check/slices.go", `b.keeps = c.env.Roster().Archive != ""`, ``).in(sim.PowerCuts),
	plant("kept-and-not-synced", "internal/certifier/check/kept/series.go", `err = f.Sync()`, ``).in(sim.PowerCuts),
	plant("freed-before-it-is-archived", "internal/certifier/check/kept/receipts.go", `return said.Round`, `return said.Round + sliceSpan`).in(sim.PowerCuts),
	plant("locked-before-rounds-are-kept", "internal/certifier/vote.go", `c.recent.WhenSaved(func() { c.commit(from, m, kept) })`, `c.commit(from, m, kept)`).
		by("internal/certifier", "TestNoLockPassesARoundThatCannotBeKept"),
	plant("announced-before-its-parent-is-kept", "internal/sequencer/sealed.go", `kept >= s.latest.Header.Round`, `kept+3 >= s.latest.Header.Round`).in(sim.PowerCuts),

	// In a run these are rare, or hidden by the change of keys, or need a dishonest operator.
	plant("lost-shards-offer-taken", restartFile, `		return nil
	}
	return &wire.Offer`, `		return s.attempt.offers.on(parent, span)
	}
	return &wire.Offer`).by("internal/sequencer", "TestAShardThatAwaitsARestartHasNoOfferTaken"),
	plant("old-terms-not-fenced", fenceFile, `return c.Term <= s.At.Term`, `return c.Term <= s.At.Term && false`).
		by("internal/consensus/fence", "TestARestartEndsTheOldTermsWhateverTheKey"),
	plant("restart-keeps-a-key", "internal/cluster/roster/restart.go", `n.Key.Equal(replica.Key)`, `n.Key == nil`).
		by("internal/cluster/roster", "TestARestartChangesEveryKeyAndOnlyMovesOn"),
	plant("restart-below-a-ballot", sequencerFolder+"/attempt.go", `if blocked ||`, `if blocked && false ||`).
		by("internal/ops/recovery/newlog", "TestARestartOutbidsTheLastBallotOfTheLostLog"),
	plant("restart-not-stored", "internal/certifier/catchup.go", "c.store.changed()\n\t\tc.store.whenSynced", "c.store.whenSynced").
		by("internal/ops/recovery/newlog", "TestARestartOutlastsAPowerLossOfTheWholeCommittee"),
	plant("operator-opens-at-once", leaseFile, `return c.needsOperator()`, `return true`).
		by("internal/certifier", "TestTheOperatorSequencesOnlyARestartThatIsHonoured"),
}
