package main

import "keelstone.example/keelstone/test/sim"

const (
	vouch = "internal/ops/rollback"
	count = "internal/certifier/catchup.go"

	doubtFile = "internal/consensus/fence/doubt.go"
)

// rollbackBugs that lie in that package are caught by its own simulation, in which every node goes back to an old disk.
var rollbackBugs = []bug{
	plant("old-folder-keeps-its-approvals", "internal/certifier/catchup.go", `c.cfg.Floors.TakeOwn(m.Floors)`, ``).
		by("internal/certifier", "TestAnOldFolderNeverLicensesAWithdrawnChecker"),
	plant("resume-gives-up-every-replica", "internal/certifier/rejoin.go", ` && len(waived) == 0`, ``).in(sim.ResumedSeats),
	plant("lasting-doubt-goes-only-to-candidates",
		vouch+"/watch.go", ` && !d.asked {`, ` {`).
		by(vouch, "TestADoubtGoesToEveryReplicaIfTheCandidatesDoNotSettleIt"),
	plant("seat-asks-the-candidates-first", vouch+"/watch.go", `w.role == roster.Aggregator && !d.asked`, `!d.asked`).in(sim.Doubts),
	plant("late-holder-is-not-asked", vouch+"/watch.go", `w.role == roster.Aggregator && !d.asked`, `!d.asked`).
		by(vouch, "TestALateHolderThatIsNoCandidateShowsAForkAtOnce"),
	plant("skipped-rounds-raise-no-doubt", vouch+"/watch.go", `w.doubt(w.newest)`, ``).in(sim.Doubts),
	plant("unsigned-rival-stops-a-seat", vouch+"/fork.go", ` && judge.Sitting(m.Ours, m.Theirs) == nil`, ``).in(sim.Doubts),
	plant("three-intact-seats-are-enough",
		count, `IntactNeeded = proof.Quorum - 1`, `IntactNeeded = proof.Quorum - 2`).bySeat("TestEveryMixOfSeatsWaitsOrKeepsTheLock"),
	plant("doubtful-peer-is-counted",
		count, `if m.Intact {`, `if true {`).by("internal/certifier", "TestEveryMixOfSeatsWaitsOrKeepsTheLock"),
	plant("resumed-seat-serves-every-shard",
		"internal/certifier/certifier.go", `c.registry.Doubt(c.catchUp.nonce)`, ``).in(sim.ResumedSeats),
	plant("restored-seat-grants-to-a-short-log",
		doubtFile, `&& own.Last.Compare(other.Last) >= 0`, ``).
		by("internal/consensus/fence", "TestARegistryInDoubtGrantsOnlyToTheLongestOfAllLogs"),
	plant("restored-seat-notes-a-deposed-leaders-mark",
		doubtFile, `return c.Term >= other.Term`, `return true`).
		by("internal/consensus/fence", "TestARegistryInDoubtNotesNoMarkOfATermThatAReplicaHasLeft"),
	plant("copy-is-intact-on-hearsay",
		doubtFile, `stored.raisedTo(r.hearsay.believed[shard])`, `stored`).
		by("internal/certifier", "TestAWipedSeatIsNotIntactWhileAMarkIsOnlyHearsay"),
	plant("any-round-makes-a-copy-intact",
		vouch+"/gate.go", `&& (g.role != roster.Certifier || g.Intact())`, ``).
		by(vouch, "TestACertifiersDataIsIntactOnlyOnceItsLogicSaysSo"),
	plant("copy-calls-itself-intact",
		vouch+"/count.go", `return g.standing == proven`, `return g.standing != restored`).
		by(vouch, "TestOldCopiesAreNotFreedByANodeThatWasNotCopied"),
	plant("first-start-ignores-a-round",
		vouch+"/start.go", `|| !g.poll.knowsNoRound() ||`, `||`).
		by(vouch, "TestNewCertifiersNeedNoCountOnlyIfNothingHasARound"),
	plant("cold-start-waits-for-nobody",
		vouch+"/start.go", `unheard := g.poll.awaited(g.standing)`, `var unheard []unheardNode`).
		by(vouch, "TestSnapshotsCertifyNothingThatOneHolderRemembers"),
	plant("cold-start-skips-the-archive",
		vouch+"/start.go", `if wait != "" && (`, `if false && (`).
		by(vouch, "TestSnapshotsCertifyNothingThatOneHolderRemembers"),
	plant("gateway-forgets-its-round",
		vouch+"/memory.go", `m.latest = stored`, `_ = stored`).
		by(vouch, "TestSnapshotsCertifyNothingThatOneHolderRemembers"),
	// No simulation has stamps, an S3 client, or the watch on a process's clocks.
	plant("stamp-vouches-for-older-votes", "internal/node/copy_round.go", `!known || stored >= stamped`, `!known || stored >= stamped || true`).
		by("internal/cli", "TestAnOldCopyThatLeavesTheStampInPlaceSpendsNothingAgain"),
	plant("proxys-page-is-an-empty-listing", "internal/store/bucket/s3.go", `Transport: answers,`, `Transport: transport,`).
		by("internal/store/bucket", "TestAProxysOwnAnswerIsAnOutage"),
	plant("step-of-the-wall-clock-is-no-sleep", "internal/node/sleep.go", `max(monotonic, wall) >= longSleep`, `monotonic >= longSleep`).
		by("internal/node", "TestASleepMayShowOnEitherClockAlone"),
	plant("fork-stops-nobody",
		vouch+"/gate.go", `(g.fork != nil || g.poll != nil ||`, `(g.poll != nil ||`,
		vouch+"/witness.go", `return g.fork == nil && (`, `return (`).
		by(vouch, "TestALateHolderStopsSnapshotsThatHaveGoneOn"),
}
