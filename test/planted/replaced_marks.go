package main

// These bugs are in how a log passes a mark that few seats noted, and whose entry a later leader replaced, and in how it keeps links.
func init() {
	bugs = append(bugs,
		plant("no-log-passes-a-mark", linksFile, `|| !l.wal.Vouched()`, `|| true`).
			by(logFolder, "TestAMarkThatEveryLogReplacedStopsNoElectionThoughEverySeatHasIt"),
		plant("every-entry-is-vouched-for", logFolder+"/raft.go", `l.vouchesFor(peer, e)`, `true`).by(logFolder, forging),
		plant("note-of-a-sync-lacks-the-links", logFolder+"/wal/synced.go", `len(links) > 0`, `false`).
			by(logFolder, "TestALoneReplicaOutlastsWrongBytesInBothHeadersOfItsLastEntry"),
	)
}
