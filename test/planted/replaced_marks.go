package main

const vouching = "TestEveryReplicaStillVouchesForItsLastEntryAfterARestart"

// These bugs are in how a log passes a mark that few seats noted, and whose entry a later leader replaced, and in how it keeps links.
func init() {
	bugs = append(bugs,
		plant("no-log-passes-a-mark", linksFile, `&& l.wal.Vouched()`, `&& false`).
			by(logFolder, "TestAMarkThatEveryLogReplacedStopsNoElectionThoughEverySeatHasIt"),
		plant("every-entry-is-vouched-for", logFolder+"/raft.go", `l.vouchesFor(peer, e)`, `true`).by(logFolder, forging),
		plant("follower-vouches-for-nothing", logFolder+"/raft.go", `l.vouchesFor(peer, e)`, `false`).by(logFolder, vouching),
		plant("first-entry-is-not-vouched-for", logFolder+"/raft.go", `Vouched: true`, `Vouched: false`).by(logFolder, vouching),
		plant("proposal-is-not-vouched-for", logFolder+"/host.go", `Vouched: true`, `Vouched: false`).by(logFolder, vouching),
		plant("any-later-entry-passes-a-mark", linksFile, `&& l.wal.Vouched()`, ``).by(logFolder, forging),
		plant("passed-mark-protects-no-entry", linksFile, `at.Term > g.Noted.Term`, `at.Term >= g.Noted.Term`).
			by(logFolder, "TestALogThatPassesAMarkAnswersWithAllOfThatTerm"),
		plant("earlier-releases-mark-is-never-passed", linksFile, `g.Noted.Link.IsZero() && term > g.Noted.Term`, `false`).
			by(logFolder, "TestLogsThatCannotVouchPassAMarkThatEveryLogReplaced"),
		plant("first-five-grants-are-taken", logFolder+"/elect.go", `l.env.Elapsed() >= c.claimedAt+graceTime`, `true`).
			by(logFolder, "TestALeaderShowsAFollowerThatIsBehindTheGrantsThatItHolds"),
		plant("note-of-a-sync-lacks-the-links", logFolder+"/wal/synced.go", `len(links) > 0`, `false`).
			by(logFolder, "TestALoneReplicaOutlastsWrongBytesInBothHeadersOfItsLastEntry"),
	)
}
