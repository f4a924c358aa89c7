package main

import "keelstone.example/keelstone/test/sim"

const (
	sequencerFolder = "internal/sequencer"
	holdersFile     = sequencerFolder + "/holders.go"
	quorumsFile     = sequencerFolder + "/quorums.go"
	sealedFile      = sequencerFolder + "/sealed.go"
	renewFile       = sequencerFolder + "/lease.go"
	leaseFile       = "internal/certifier/lease.go"
	uncounted       = "TestAVoteThatTheHoldersDoNotMakeUpForIsNotCounted"
	givesWay        = "TestASequencerThatFailsGivesWayThoughTwoSeatsWouldKeepIt"

	// These are conditions for Sequencer.enough.
	everySeat   = `seats.Len() == proof.CommitteeSize && `
	everyHolder = `len(slices.DeleteFunc(s.everyone(holders), has)) == 0`

	// sevenHolders is the sixth release's rule, in the place of wantedHolders: a plain majority of the roster's first candidates.
	wantedHolders = `return ballot.NewHolderSet(s.env.Roster().SequencingShards(s.latest.Cut))`
	sevenHolders  = `all := s.env.Roster().Candidates(); return names(all[:min(len(all), 7)])`
)

var sequencerBugs = []bug{
	plant("step-is-offered-before-its-mark", "internal/shard/propose/slice.go", ` || st.offer.Cut.Index > p.ledger.End()`, ``).in(sim.UnmarkedSteps),
	plant("unmarked-entry-serves-another-term", "internal/certifier/check/spends.go", `unmarked && of != term`, `unmarked && of == 0`).
		by("internal/certifier/check", "TestANewLeaderInheritsOnlyTheEntriesThatWereMarked"),
	plant("three-missing-locks-call-the-operator-in", "internal/ops/recovery/newlog/survey.go", `return k.Lock != nil })`, `return true })`).
		by("internal/ops/recovery/newlog", "TestTwoLiarsAndAWipedSeatCannotMakeTheOperatorSequence"),
	plant("sequencer-ignores-the-record", sequencerFolder+"/record.go", `		p.remember(r.Prepared)`, ``).in(sim.KeptRecords),
	plant("most-holders-do-beside-an-unsure-seat", quorumsFile, `(sure.Quorum() || `, `(true || `).
		by(sequencerFolder, "TestASuccessorThatNeedsAnUnsureSeatReadsEveryHolder"),
	plant("restarted-holders-count-as-sure", quorumsFile, `a.syncedSure.upTo`, `a.synced.upTo`).in(sim.MissedRecords),
	plant("a-bare-sure-quorum-does", quorumsFile, ` && holders.WholeQuorum(a.synced.upTo(serial))`, ``).
		by(sequencerFolder, "TestAMovedHoldersOldMachineHidesNoRound"),
	plant("recovery-counts-an-unsure-seat", quorumsFile, `(sure.Quorum() || `, `(sure.Quorum() || s.operator != nil || `).in(sim.LostHolders),
	plant("recovery-keeps-no-record", quorumsFile, `return set.Quorum(missed)`, `return false`).
		by("internal/ops/recovery/newlog", "TestARecoveryLeavesNoQuorumOfSurvivorsWithoutItsRecord"),
	plant("recovery-passes-over-the-record", quorumsFile, `&& s.cannotRebuild(s.best)`, `&& false`).
		by("internal/ops/recovery/newlog", "TestOnlyFiveSureSeatsLetARecoveryPassOverTheRecord"),
	plant("empty-holders-do-beside-an-unsure-seat", quorumsFile, `(sure.Quorum() || `, `(sure.Quorum() || `+everyHolder+` || `).in(sim.MissedRecords),
	plant("seven-seats-go-by-a-roster-that-has-grown", quorumsFile, `(sure.Quorum() || `, `(sure.Quorum() || `+everySeat+everyHolder+` || `,
		sealedFile, `m.Unsure && !s.makesUp`, `false && !s.makesUp`).in(sim.ForgottenGrowths),
	plant("recovery-goes-by-a-roster-that-has-grown", quorumsFile, `(sure.Quorum() || `, `(sure.Quorum() || s.operator != nil && `+everySeat+everyHolder+` || `,
		sealedFile, `m.Unsure && !s.makesUp`, `s.operator == nil && m.Unsure && !s.makesUp`).in(sim.OutdatedOperators),
	plant("four-peers-rule-out-a-recovery", "internal/certifier/replaced.go", `c.knowsItsLock() ||`, `c.catchUp.done ||`).in(sim.GivenUpReplicas),
	plant("moved-holder-counts-at-once", sequencerFolder+"/replaced.go", `c.newKey == nil ||`, `true ||`).in(sim.MovedHolders),
	plant("added-replica-counts-at-once", sequencerFolder+"/candidate.go", ` || self.Index >= firstToJoin`, ``).in(sim.ForgottenGrowths),
	plant("every-nodes-answer-rules-out-a-recovery", "internal/certifier/replaced.go", `c.knowsItsLock() ||`, `c.knowsItsLock() || c.heardEveryone() ||`).
		in(sim.ForgottenRecoveries),
	plant("operator-follows-a-recent-round", "internal/certifier/restart.go", `c.leftTheReplicas() && `, ``).
		by("internal/certifier", "TestASeatHeedsTheOperatorOnlyLongAfterItsLastCommitVoteForAReplica"),
	plant("restored-replicas-vouch-for-moves", forgottenFile, `t.listed[proof.PublicKey(candidate.Key)].Sure && `, ``).byTenure("TestRestoredReplicasDoNotVouchThatNobodyMoved"),
	plant("replaced-replicas-vouch-for-moves", forgottenFile, ` && t.cfg.KnowsTheReplicas()`, ``).
		byTenure("TestReplacedReplicasDoNotVouchThatNobodyMoved"),
	plant("later-rosters-vouch-for-moves", forgottenFile, `theirs.Roster <= t.env.Roster().Version`, `theirs.Roster > 0`).
		byTenure("TestCandidatesOfBeforeASplitDoNotVouchThatNobodyMoved"),
	plant("resume-ends-the-doubt-of-moves", forgottenFile, `(t.fivePeersAgree() || `, `(true || `).
		byTenure("TestTheOperatorsWordOnRoundsRevivesNoOldInstance"),
	plant("no-holder-is-ever-sure", holdersFile, `if p.Sure || a.keptEveryPromise(name, p) {`, `if false {`).in(sim.WipedBesideDead),
	plant("holder-is-sure-of-its-last-life", sequencerFolder+"/candidate.go", `m.Vouches == c.holder.process.Life`, `m.Vouches != 0`).
		by(sequencerFolder, "TestAHolderIsNotSureOnAWordForItsLastLife"),
	plant("seat-wiped-in-mid-round-counts", sealedFile, `return reply.Unsure && `, `return false && `).by(sequencerFolder, uncounted),
	plant("unsure-commit-vote-counts", sealedFile, `m.Unsure && !s.makesUp`, `false && !s.makesUp`).by(sequencerFolder, uncounted),
	plant("ballot-builds-on-a-stale-read", sequencerFolder+"/attempt.go", `if s.readIsStale() {`, `if false {`).
		by(sequencerFolder, "TestABallotWhoseReadBringsNewsGivesWayToAnother"),
	plant("one-replica-stands-for-its-shard", "internal/consensus/ballot/holders.go", `strings.Join(names, ",")`, `names[0]`).in(sim.LostMinorities),
	plant("record-moves-before-the-split", holdersFile, `NewHolderSet(s.env.Roster().SequencingShards(s.latest.Cut))`, `NewHolderSet(s.env.Roster().SequencingShards(nil))`).
		by(sequencerFolder, "TestTheRecordWaitsForASplitToHappen"),
	plant("unstarted-shard-is-among-seven-holders", holdersFile, wantedHolders,
		`if len(s.latest.Cut) < len(s.env.Roster().Shards()) { `+sevenHolders+` }; `+wantedHolders,
		holdersFile, ` && s.mayMoveTo(wanted)`, ` && wanted.Quorum(a.synced.upTo(a.serial-1))`).in(sim.UnstartedSplits),
	plant("recovery-waits-for-most-of-seven-holders", holdersFile, wantedHolders, sevenHolders).in(sim.RecoveriesBesideDead),
	plant("restored-seat-says-it-is-sure", "internal/certifier/vote.go", `!c.knowsItsLock()`, `false`).in(sim.MissedRecords),
	plant("an-unsure-lock-counts-as-sure", sealedFile, `if !m.Unsure {`, `{`).
		by(sequencerFolder, "TestASequencerThatNeedsAnUnsureSeatWritesToEveryHolder"),
	plant("one-holder-is-enough", quorumsFile, `!set.Quorum(has)`, `!slices.ContainsFunc(set.Names(), has)`).
		by(sequencerFolder, "TestLocksAreAskedForAtOnceAndCommitVotesAfterTheRecord"),
	plant("successor-reads-its-own-candidates", holdersFile, `r.guide, r.holders = found, holders`, `r.guide = found`).
		by(sequencerFolder, "TestASuccessorFollowsTheRecordToOtherHolders"),
	plant("record-moves-to-dead-candidates", holdersFile, ` && s.mayMoveTo(wanted)`, ``).
		by(sequencerFolder, "TestTheRecordDoesNotMoveToCandidatesThatHaveNotStarted"),
	plant("upgrade-ignores-the-log", quorumsFile, ` && !s.lacksLog()`, ``).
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
