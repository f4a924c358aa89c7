package main

import "keelstone.example/keelstone/test/sim"

const (
	sequencerFolder = "internal/sequencer"
	holdersFile     = sequencerFolder + "/holders.go"
	sealedFile      = sequencerFolder + "/sealed.go"
	renewFile       = sequencerFolder + "/lease.go"
	leaseFile       = "internal/certifier/lease.go"
	givesWay        = "TestASequencerThatFailsGivesWayThoughTwoSeatsWouldKeepIt"

	// sevenHolders is the sixth release's rule, in the place of wantedHolders: a plain majority of the roster's first candidates.
	wantedHolders = `return ballot.NewHolderSet(s.env.Roster().SequencingShards(s.latest.Cut))`
	sevenHolders  = `all := s.env.Roster().Candidates(); return names(all[:min(len(all), 7)])`
)

var sequencerBugs = []bug{
	plant("step-is-offered-before-its-mark", "internal/shard/propose/slice.go", ` || st.offer.Cut.Index > p.ledger.End()`, ``).in(sim.UnmarkedSteps),
	plant("early-step-is-offered-before-its-mark", "internal/shard/propose/slice.go", `|| st.offer.Cut.Index > p.ledger.End()`, `|| st.last && st.offer.Cut.Index > p.ledger.End()`).
		in(sim.UnmarkedSteps),
	plant("unmarked-entry-serves-another-term", "internal/certifier/check/spends.go", `unmarked && of != term`, `unmarked && of == 0`).
		by("internal/certifier/check", "TestANewLeaderInheritsOnlyTheEntriesThatWereMarked"),
	plant("three-missing-locks-call-the-operator-in", "internal/ops/recovery/newlog/survey.go", `return k.Lock != nil })`, `return true })`).
		by("internal/ops/recovery/newlog", "TestTwoLiarsAndAWipedSeatCannotMakeTheOperatorSequence"),
	plant("sequencer-ignores-the-record", sequencerFolder+"/record.go", `		p.remember(r.Prepared)`, ``).
		by(sequencerFolder, "TestTheRecordStopsTwoLiarsAndARestoredCertifierFromForking"),
	plant("recovery-keeps-no-record", holdersFile, `return set.Quorum(missed)`, `return false`).
		by("internal/ops/recovery/newlog", "TestARecoveryLeavesNoQuorumOfSurvivorsWithoutItsRecord"),
	plant("one-replica-stands-for-its-shard", "internal/consensus/ballot/holders.go", `strings.Join(names, ",")`, `names[0]`).in(sim.LostMinorities),
	plant("record-moves-before-the-split", holdersFile, `NewHolderSet(s.env.Roster().SequencingShards(s.latest.Cut))`, `NewHolderSet(s.env.Roster().SequencingShards(nil))`).
		by(sequencerFolder, "TestTheRecordWaitsForASplitToHappen"),
	plant("unstarted-shard-is-among-seven-holders", holdersFile, wantedHolders,
		`if len(s.latest.Cut) < len(s.env.Roster().Shards()) { `+sevenHolders+` }; `+wantedHolders,
		holdersFile, ` && s.mayMoveTo(wanted)`, ` && wanted.Quorum(a.synced.upTo(a.serial-1))`).in(sim.UnstartedSplits),
	plant("recovery-waits-for-most-of-seven-holders", holdersFile, wantedHolders, sevenHolders).in(sim.RecoveriesBesideDead),
	plant("one-holder-is-enough", holdersFile, `!set.Quorum(has)`, `!slices.ContainsFunc(set.Names(), has)`).
		by(sequencerFolder, "TestLocksAreAskedForAtOnceAndCommitVotesAfterTheRecord"),
	plant("successor-reads-its-own-candidates", holdersFile, `r.guide, r.holders = found, holders`, `r.guide = found`).
		by(sequencerFolder, "TestASuccessorFollowsTheRecordToOtherHolders"),
	plant("record-moves-to-dead-candidates", holdersFile, ` && s.mayMoveTo(wanted)`, ``).
		by(sequencerFolder, "TestTheRecordDoesNotMoveToCandidatesThatHaveNotStarted"),
	plant("upgrade-ignores-the-log", holdersFile, ` && !s.lacksLog()`, ``).
		by(sequencerFolder, "TestARecordThatAnEarlierReleaseLoggedStopsTheSameFork"),
	plant("operator-announces-an-unstored-handover", sealedFile, `s.host.Learn(round) //`, `//`).
		by("internal/ops/recovery/newlog", "TestTheOperatorStoresAHandoverBeforeItAnnouncesIt"),
	plant("seats-never-ask-the-new-replicas", "internal/certifier/learn.go", "\t\tc.askNewcomers()", ``).
		by("internal/certifier", "TestASeatLearnsOfARestartFromTheNewReplicas"),
	plant("a-split-ends-the-operators-turn", "internal/certifier/restart.go", `(shards, c.latestRound().Cut)`, `(shards, nil)`).
		by("internal/certifier", "TestASplitLetsNoReplicaSequenceInTheOperatorsPlace"),

	plant("candidates-all-of-one-shard", "internal/cluster/roster/candidates.go", `maxSequencingShards = 5`, `maxSequencingShards = 1`).in(sim.DestroyedShards),
	plant("lease-outlasts-its-holder", leaseFile, `now >= l.until || `, ``).in(sim.DestroyedShards),
	plant("seats-settle-no-duel", leaseFile, "if m.Yields {\n\t\tc.endLease(from)\n\t}\n\tlessee := c.lessee()", `lessee := ""`).in(sim.Duels),
	plant("seat-heeds-any-candidate", leaseFile, `c.lessee() == "" && c.env`, `c.env`).
		by("internal/certifier", "TestARivalIsIgnoredWhileTheLeaseIsRenewedUnlessNoRoundComesOfIt"),
	plant("one-seat-deposes-a-sequencer", renewFile, ` && !(heard &^ l.taken).Quorum()`, ``).by(sequencerFolder, "TestTwoLiarsDeposeNoSoundSequencer"),
	plant("timeout-dies-with-the-lease", sequencerFolder+"/sequencer.go", `s.slack = int(`, `_ = int(`).in(sim.SlowCommittees),
	plant("hung-candidate-stands", "internal/shard/candidate.go", `&& !hung`, `&& (hung || true)`).in(sim.HungCandidates),
	plant("outdated-candidates-never-stand", sequencerFolder+"/candidate.go", `!c.host.Outdated() || `, `!c.host.Outdated() || false && `).
		by(sequencerFolder, "TestRoundsGoOnThoughNoCandidateCanTakeTheRoster"),
	plant("outdated-sequencer-keeps-its-lease", renewFile, `case c.host.Outdated():`, `case false:`).in(sim.OutdatedSequencers),
	without("deaf-sequencer-yields", renewFile, `case !l.heard(now).Quorum():`, `case false:`).by(sequencerFolder, givesWay),
	without("slow-sequencer-yields", renewFile, `case slow &&`, `case slow && false &&`).by(sequencerFolder, givesWay),
	without("cut-off-sequencer-yields", renewFile, `l.marking.Add(seat)`, ``).in(sim.LastingCuts),
}
