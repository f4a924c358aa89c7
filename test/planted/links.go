package main

import "keelstone.example/keelstone/test/sim"

const (
	linksFile = logFolder + "/links.go"
	forging   = "TestALeaderCannotForgeWhatAnEarlierTermMarked"
)

// These bugs let a leader that lies forge what an earlier term marked.
func init() {
	bugs = append(bugs,
		plant("link-leaves-out-the-data", logFolder+"/wal/link.go", `sha256.Sum256(e.Data)`, `sha256.Sum256(nil)`).in(sim.ForgedHistories),
		plant("follower-ignores-the-grants", linksFile, `!isNew || l.agreesWithGrants(leader, e)`, `true`).by(logFolder, forging),
		plant("granted-entries-are-replaced", linksFile, `case l.holdsWith(e, g):`, `case l.holdsWith(e, g), l.holds(g):`).by(logFolder, forging),
		plant("granted-entries-are-dropped", linksFile, `	case !linked:
		l.askForTrace(leader)`, `	case !linked:
		l.dropAfter(l.Marked().Index)`).by(logFolder, undoing),
		plant("two-grants-are-enough", linksFile, `return agreeing >= grantsToHold`, `return agreeing >= 2`).by(logFolder, forging),
		plant("made-up-grants-count", logFolder+"/mandates.go", `t.Verified(l.env.Network.ID, l.rosterWithCommittee())`, `*t`).by(logFolder, forging),
		plant("log-that-passed-a-mark-keeps-its-rank", logFolder+"/elect.go", `l.giveWayToMark(c.candidacy)`, ``).
			by(logFolder, "TestTheHolderOfAMarkIsElectedOverLogsThatHavePassedIt"),
		plant("forged-entries-are-kept", traceFile, `l.dropAfter(kept)`, `_ = kept`).by(logFolder, forging),
		plant("unproven-leader-commits", logFolder+"/raft.go", `m.Commit = new(l.Marked().Index)`, `m.Commit = new(a.Mark)`).by(logFolder, forging),
		plant("unproven-leader-offers-a-base", logFolder+"/raft.go", `case base.Index <= l.Marked().Index:`, `case true:`).by(logFolder, forging),
		plant("ack-bears-out-any-link", fenceFolder+"/verify.go", ` && a.Link == n.Mark.Link`, ``).by(fenceFolder, "TestOneReplicaCannotMarkWhatNoOtherHolds"),
	)
}
