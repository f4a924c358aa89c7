package main

import "keelstone.example/keelstone/test/sim"

const (
	traceFile = logFolder + "/trace.go"
	chainFile = fenceFolder + "/chain.go"
	undoing   = "TestALeaderCannotUndoWhatItsOwnTermMarked"
	forgetful = "TestASeatThatLostItsDataNotesNoRivalOfWhatItHelpedToMark"
)

// These bugs let a leader that lies undo what its own term marked, or stop an honest one.
func init() {
	bugs = append(bugs,
		plant("follower-takes-its-leaders-mark", logFolder+"/raft.go", `m.Commit = new(l.Marked().Index)`, `m.Commit = new(a.Mark)`).in(sim.RivalBranches),
		plant("seat-notes-a-rival", fenceFolder+"/registry.go", `!overtaken && !r.follows(n)`, `false`).in(sim.RivalBranches),
		plant("proof-is-not-verified", fenceFolder+"/proof.go", `if valid {`, `if valid || true {`).in(sim.RivalBranches),
		plant("longer-rival-keeps-its-rank", logFolder+"/elect.go", `l.giveWayToRival(c.candidacy)`, ``).by(logFolder, undoing),
		plant("chain-leads-anywhere", chainFile, `if tips[count] != mark {`, `if false {`).by(logFolder, undoing),
		plant("one-seat-proves-a-mark", fenceFolder+"/proof.go", `return fifthHighest(noted)`, `return slices.Max(noted[:])`).by(logFolder, undoing),
		plant("grant-names-a-mark-that-it-heard-of", chainFile, `return new(r.record(shard).Noted)`, `return new(r.known(shard).Mark.Tip())`).by(logFolder, undoing),
		plant("leader-takes-back-its-own-entries", linksFile, `(!linked || replaces) && l.wal.Last().Term == a.Term`, `replaces && false`).by(logFolder, "TestALeaderCannotTakeBackItsFirstEntry"),
		plant("any-trace-is-believed", traceFile, `if reached < grantsToHold {`, `if false {`).by(logFolder, undoing),
		plant("other-branchs-marks-replace-entries", linksFile, `case mark.Term == last.Term && e.Index <= last.Index:`, `case last.Index == 0 && false:`).
			by(logFolder, "TestALeaderCannotRobBothFollowersByAnEarlierTerm"),
		plant("wiped-seat-notes-a-rival", chainFile, `count(briefed[:], rival) <= missers`, `count(briefed[:], rival) <= roster.Seats`).by(fenceFolder, forgetful),
		plant("wiped-seat-grants-as-if-it-knew", chainFile, `case !r.forgot(shard):`, `case true:`).by(fenceFolder, forgetful),
		plant("seat-skips-without-a-proof", chainFile, ` || t.Index > *proved`, ``).by(fenceFolder, "TestASeatSkipsMarksOnlyOnAProof"),
		plant("leader-counts-unsigned-notes", fenceFolder+"/tally.go", `if t.verify(p) {`, `if t.verify(p) || true {`).by(fenceFolder, "TestALeaderCountsOnlyNotesThatItsFollowersWillTake"),
		plant("lost-proof-is-not-sent-again", logFolder+"/lead.go", `if s.Mark < l.Marked().Index {`, `if false {`).by(logFolder, "TestAFollowerThatMissesAProofIsSentItAgain"),
		plant("unmarked-base-is-not-answered", logFolder+"/raft.go", `l.deliver((&Append{Term: s.Term, AfterTerm: base.Term, After: base.Index}).message(peer, l.self))`, ``).
			by(logFolder, "TestAFollowerGoesOnFromItsLeadersBaseThoughItDoesNotKnowThatToBeMarked"),
	)
}
