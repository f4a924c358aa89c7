package main

import "keelstone.example/keelstone/test/sim"

const quorumFile = vouch + "/quorum.go"

// coldStartBugs let a network start on a quorum when it must not, keep it from that, or forget a lock as it starts.
var coldStartBugs = []bug{
	plant("quorum-start-on-four-approvals",
		quorumFile, `if g.approvals() < proof.Quorum {`, `if g.approvals() < 4 {`,
		quorumFile, `case approvals < proof.Quorum:`, `case approvals < proof.Quorum-1:`).in(sim.ColdStarts),
	plant("quorum-start-needs-no-approval", quorumFile, ` && g.cfg.QuorumStart()`, ``).in(sim.ColdStarts),
	plant("quorum-start-counts-a-copy", quorumFile, ` && a.Proven`, ``).in(sim.ColdStarts),
	plant("quorum-start-skips-the-archive", quorumFile, `case !g.archiveAccountedFor():`, `case false:`).in(sim.ColdStarts),
	plant("quorum-start-waits-for-everyone", vouch+"/start.go", `unheard = g.poll.claimants(unheard)`, ``).in(sim.ColdStarts),
	plant("quorum-start-ignores-later-leaves", quorumFile, ` && p.accountsFor(found.reach)`, ``).
		by(vouch, "TestAQuorumStartPassesATraceInTheArchiveOnlyIfItIsLocked"),
	plant("quorum-start-takes-a-word-for-the-archive", quorumFile, `return a.Live ||`, `return a.Running ||`).
		by(vouch, "TestNoWordOnTheReplicasFreesAQuorumFromTheArchive"),
	plant("quorum-start-binds-a-seat-that-refused", quorumFile, `if g.role != roster.Certifier {`, `if true {`).
		by(vouch, "TestASeatThatHasNotApprovedWaitsForEveryNode"),
	plant("quorum-start-founds-a-network", quorumFile, ` || p.knowsNoRound()`, ``).
		by(vouch, "TestAQuorumStartSaysWhatItLacks"),
	plant("cold-start-takes-no-lock", vouch+"/start.go", `g.adoptLocks(p)`, ``).in(sim.LoneLocks),
	plant("cold-start-forgets-a-lock-at-the-next-answer", vouch+"/poll.go", `m.Lock != nil && `, ``).
		by(vouch, "TestALockIsSentOnceAndKeptThroughALongWait"),
	plant("cold-start-is-shown-an-old-lock", vouch+"/locks.go", `lock = seat.Lock()`, `_ = seat`).
		by(vouch, "TestSnapshotsKeepARoundThatOneSeatHasOnlyLocked"),
	plant("adopted-lock-allows-a-rival-in-its-ballot", "internal/consensus/ballot/voter.go", `lock.Ballot == v.State.Promise &&`, `false &&`).
		by("internal/consensus/ballot", "TestAnAdoptedLockHasNoRivalInItsOwnBallot"),
}
