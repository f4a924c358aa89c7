package main

import "keelstone.example/keelstone/test/sim"

const (
	sequencerFolder = "internal/sequencer"
	holdersFile     = sequencerFolder + "/holders.go"
	renewFile       = sequencerFolder + "/lease.go"
	leaseFile       = "internal/certifier/lease.go"
	givesWay        = "TestASequencerThatFailsGivesWayThoughTwoSeatsWouldKeepIt"
)

var sequencerBugs = []bug{
	plant("three-missing-locks-call-the-operator-in", "internal/ops/restart/survey.go", `return k.Lock != nil })`, `return true })`).
		by("internal/ops/restart", "TestTwoLiarsAndAWipedSeatCannotMakeTheOperatorSequence"),
	plant("sequencer-ignores-the-record", sequencerFolder+"/record.go", `		p.remember(r.Prepared)`, ``).in(sim.ForgottenRecords),
	plant("most-holders-do-beside-an-unsure-seat", holdersFile, `if !sure.Quorum() {`, `if false {`).
		by(sequencerFolder, "TestASuccessorThatNeedsAnUnsureSeatReadsEveryHolder"),
	plant("restored-seat-says-it-is-sure", "internal/certifier/vote.go", `!c.knowsItsLock()`, `false`).in(sim.ChangingCandidates),
	plant("an-unsure-lock-counts-as-sure", sequencerFolder+"/sealed.go", `if !m.Unsure {`, `{`).
		by(sequencerFolder, "TestASequencerThatNeedsAnUnsureSeatWritesToEveryHolder"),
	plant("one-holder-is-enough", holdersFile, `min(len(set)/2+1, listed)`, `min(1, listed)`).
		by(sequencerFolder, "TestLocksAreAskedForAtOnceAndCommitVotesAfterTheRecord"),
	plant("successor-reads-its-own-candidates", holdersFile, `r.guide, r.holders = found, holders`, `r.guide = found`).
		by(sequencerFolder, "TestASuccessorFollowsTheRecordToOtherHolders"),
	plant("record-moves-to-dead-candidates", holdersFile, `s.spare(wanted, works) >= `, `9 >= `).
		by(sequencerFolder, "TestTheRecordDoesNotMoveToCandidatesThatHaveNotStarted"),
	plant("upgrade-ignores-the-log", holdersFile, `(a.guide.Prepared != nil || a.readLog) && `, ``).
		by(sequencerFolder, "TestARecordThatAnEarlierReleaseLoggedStopsTheSameFork"),
	plant("operator-announces-an-unstored-handover", sequencerFolder+"/sealed.go", `s.host.Learn(round) //`, `//`).
		by("internal/ops/restart", "TestTheOperatorStoresAHandoverBeforeItAnnouncesIt"),
	plant("seats-never-ask-the-new-replicas", "internal/certifier/learn.go", "\t\tc.askNewcomers()", ``).
		by("internal/certifier", "TestASeatLearnsOfARestartFromTheNewReplicas"),
	plant("a-split-ends-the-operators-turn", "internal/certifier/restart.go", `(shards, c.latestRound().Cut)`, `(shards, nil)`).
		by("internal/certifier", "TestASplitLetsNoReplicaSequenceInTheOperatorsPlace"),

	plant("candidates-all-of-one-shard", "internal/cluster/roster/candidates.go", `min(len(shards), MaxCandidates)`, `1`).in(sim.DestroyedShards),
	plant("lease-outlasts-its-holder", leaseFile, `now >= l.until || `, ``).in(sim.DestroyedShards),
	plant("seats-settle-no-duel", leaseFile, "if m.Yields {\n\t\tc.endLease(from)\n\t}\n\tlessee := c.lessee()", `lessee := ""`).in(sim.Duels),
	plant("seat-heeds-any-candidate", leaseFile, `c.lessee() == "" && c.env`, `c.env`).
		by("internal/certifier", "TestARivalIsIgnoredWhileTheLeaseIsRenewedUnlessNoRoundComesOfIt"),
	plant("one-seat-deposes-a-sequencer", renewFile, ` && !(heard &^ l.taken).Quorum()`, ``).by(sequencerFolder, "TestTwoLiarsDeposeNoSoundSequencer"),
	without("deaf-sequencer-yields", renewFile, `case !l.heard(now).Quorum():`, `case false:`).by(sequencerFolder, givesWay),
	without("slow-sequencer-yields", renewFile, `case now-l.quickAt > slowFor &&`, `case false &&`).by(sequencerFolder, givesWay),
	without("cut-off-sequencer-yields", renewFile, `l.marking.Add(seat)`, ``).in(sim.LastingCuts),
}
