package main

import "keelstone.example/keelstone/test/sim"

// These are bugs of unattended repair.
func init() {
	const (
		repairPackage = "internal/certifier/repair"
		judgeFile     = repairPackage + "/judge.go"
		copyingFile   = repairPackage + "/copying.go"
	)
	bugs = append(bugs,
		plant("repair-replaces-whatever-is-silent", copyingFile, `case answer.Mark:`, `default:`).in(sim.LastCopies),
		plant("repair-believes-the-spare-alone", judgeFile, `case len(stayers) == 0:`, `case false:`,
			judgeFile, `s.roster.Archive != "" &&`, `len(stayers) > 0 &&`).in(sim.LastCopies),
		plant("repair-closes-nothing", "internal/cluster/roster/learners.go", `return learner.Closing`, `return learner.Closing && false`).in(sim.LastCopies),
		plant("repair-ignores-the-archive", judgeFile, `s.roster.Archive != "" &&`, `false &&`).in(sim.LastCopies),
		plant("repair-takes-anyones-word-for-silence", judgeFile, `held && s.presence.silent(holder)`, `held && holder.Name != ""`).in(sim.Repairs),
		plant("repair-waits-for-a-dead-learner", judgeFile, `return s.presence.silent(learner) ||`, `return false &&`).in(sim.Repairs),
		plant("repair-leaves-a-place-closed", copyingFile, `return c.lasted >= longestClosed`, `return false`).
			by(repairPackage, "TestALearnerThatIsOfNoUseIsDroppedAndAnotherMachineTried"),
		plant("repair-counts-marks-from-before-the-closing", copyingFile, ` && m.Closing == n.Closing`, ``).
			by(repairPackage, "TestAPromotionNeedsAMarkFromAfterTheClosing"),
		plant("repair-waits-for-a-learner-that-few-hear", copyingFile, `c.member(l).lagged += tickEvery`, `_ = l`).
			by(repairPackage, "TestALearnerThatTooFewSeatsFindReadyIsDropped"),
		plant("repair-asks-for-a-used-key", "internal/cluster/roster/machines.go", `case r.knowsKey(o.Key):`, `case false:`).
			by(repairPackage, "TestASpareThatOffersAUsedKeyHoldsUpNoRepair"),
		plant("repair-takes-a-key-that-its-machine-lacks", "internal/cluster/roster/machines.go", `case !r.takesUnprovenOffers() &&`, `case false &&`).
			by("internal/cluster/roster", "TestAnOfferProvesThatItsMachineHasTheKeyOnceNoEarlierReleaseCanRun"),
		plant("repair-waits-behind-steps-that-cannot-pass", "internal/consensus/rosters/pool.go", `p.backUrged(self, now)`, `_ = now`).
			by("internal/consensus/rosters", "TestStepsThatCannotPassHoldUpNoOther"),
		plant("repair-blames-others-for-its-own-cut", repairPackage+"/presence.go", `if p.within(lately, p.anybodyAt) {`, `if true {`).
			by(repairPackage, "TestASeatThatIsCutOffOrSuspendedBlamesNobody"),
		plant("repair-seats-note-a-closed-replicas-marks", "internal/consensus/fence/verify.go", ` || nodes.Closed(shard, int(replica))`, ``).
			by("internal/consensus/shardlog", "TestNoMarkRestsOnAReplicaWhosePlaceIsClosed"),
		plant("repair-growth-confirmed-by-the-old-majority", "internal/consensus/shardlog/confirm.go", `l.mayCount()`, `len(l.names)`).
			by("internal/consensus/shardlog", "TestALeaderOfAShardThatIsAboutToGrowIsNotConfirmedByTwo"),
	)
}
