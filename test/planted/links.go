package main

import "keelstone.example/keelstone/test/sim"

const (
	linksFile = logFolder + "/links.go"
	forging   = "TestALeaderCannotForgeWhatAnEarlierTermMarked"
)

// These bugs let a leader that lies forge what an earlier term marked.
func init() {
	bugs = append(bugs,
		plant("link-leaves-out-the-data", logFolder+"/wal/link.go", `hash.Write(e.Data)`, ``).in(sim.ForgedHistories),
		plant("follower-ignores-the-grants", linksFile, `!isNew || l.agreesWithGrants(leader, e)`, `true`, linksFile, `return 0, false`, `return 0, true`).in(sim.ForgedHistories),
		plant("granted-entries-are-replaced", linksFile, `case l.holdsWith(e, g):`, `case l.holdsWith(e, g), l.holds(g):`).by(logFolder, forging),
		plant("granted-entries-are-dropped", linksFile, `max(trusted, l.Marked().Index)`, `max(trusted*0, l.Marked().Index)`).by(logFolder, forging),
		plant("two-grants-are-enough", linksFile, `return agreeing >= grantsToHold`, `return agreeing >= 2`).by(logFolder, forging),
		plant("made-up-grants-count", logFolder+"/mandates.go", `t.Verified(l.env.Network.ID, l.rosterWithCommittee())`, `*t`).by(logFolder, forging),
		plant("log-that-passed-a-mark-keeps-its-rank", logFolder+"/elect.go", `l.giveWayToMark(c.candidacy)`, ``).
			by(logFolder, "TestTheHolderOfAMarkIsElectedOverLogsThatHavePassedIt"),
		plant("forged-entries-are-kept", linksFile, `l.dropAfter(sound)`, ``).by(logFolder, forging),
		plant("unproven-leader-commits", logFolder+"/raft.go", `m.Commit = nil`, ``).by(logFolder, forging),
		plant("unproven-leader-offers-a-base", logFolder+"/raft.go", `|| l.trusts(peer) {`, `|| true {`).by(logFolder, forging),
		plant("unproven-leader-marks-by-a-cut", logFolder+"/host.go", ` && l.trusts(l.leader)`, ``).by(logFolder, forging),
		plant("ack-bears-out-any-link", fenceFolder+"/verify.go", ` && a.Link == n.Mark.Link`, ``).by(fenceFolder, "TestOneReplicaCannotMarkWhatNoOtherHolds"),
	)
}
