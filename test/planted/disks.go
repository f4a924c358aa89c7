package main

import "keelstone.example/keelstone/test/sim"

const (
	guardFile   = "internal/sys/disk/guard.go"
	historyFile = "internal/store/history/recover.go"
	cutsFile    = "internal/store/history/cuts.go"
	walFolder   = "internal/consensus/shardlog/wal"
)

var diskBugs = []bug{
	plant("bad-sector-stops-the-node", guardFile, `n, err := f.File.ReadAt(p, offset); !IsMediaError(err)`, `n, err := f.File.ReadAt(p, offset); true`).in(sim.BadDisks),
	plant("bad-sector-never-rewritten", guardFile, `if edge%Align == 0 {`, `if true {`).in(sim.BadDisks),
	plant("sync-with-no-room-waited-out", guardFile, `"%w: %s", ErrSyncFailed, err.Error()`, `"%w: %w", ErrSyncFailed, err`).in(sim.BadDisks),
	plant("damaged-rounds-never-fetched", "internal/consensus/rounds/damage.go", `k.damaged = k.history.Damaged()`, `k.damaged = nil`).in(sim.BadDisks),
	plant("damaged-last-batch-taken-for-torn", walFolder+"/copies.go", `if err == nil && batch != nil {`, `if err == nil && batch != nil && false {`).in(sim.LastBatches),
	plant("acknowledged-before-its-copy-is-synced", walFolder+"/write.go", `return store(copies, encoded(), slot*slotBytes)`,
		`_, err := copies.WriteAt(encoded(), slot*slotBytes); return err`).in(sim.LastBatches),
	plant("cut-read-with-its-bases-terms", cutsFile, `cut[i].Term += terms[i]`, ``).in(sim.OldRounds),

	// In a run, healthy peers hide these.
	plant("damaged-base-costs-later-cuts", cutsFile, `base+step <= v.count()`, `false`).
		by("internal/store/history", "TestADamagedRecordCostsNoOtherCutAndIsReplacedInItsOwnVersion"),
	plant("old-record-mended-in-the-new-version", "internal/store/history/migrate.go", `if later.version == wholeCutVersion {`, `if later.version == firstVersion {`).
		by("internal/store/history", "TestADamagedRecordCostsNoOtherCutAndIsReplacedInItsOwnVersion"),
	plant("history-cut-at-a-damaged-round", historyFile, `} else if torn && rec.Header.Round-1 > v.synced {`, `} else if torn || true {`).
		by("internal/store/history", "TestAFlippedBitInAnyRecordCostsOnlyThatRecord"),
	plant("handovers-with-a-gap", historyFile, `handovers, round = nil, round-1`, `round = round - 1`).
		by("internal/consensus/rounds", "TestAReplicaWorksWithoutADamagedHandoverAndThenMendsIt"),
	plant("only-peers-asked-for-rounds", "internal/shard/backfill/rounds.go", `	r.mend()
`, ``).by("internal/shard", "TestALoneReplicaMendsItsHistoryFromTheArchive"),
	plant("log-ends-at-an-unreadable-header", "internal/consensus/shardlog/wal/open.go", `if len(unread) > 0 {`, `if len(unread) < 0 {`).
		by("internal/consensus/shardlog/wal", "TestABadSectorAnywhereCostsOneEntryWhichAPeerMends"),
	plant("new-term-joined-to-a-stale-tail", "internal/consensus/shardlog/wal/open.go", `lost.Term == before.Term`, `lost.Term >= before.Term`).
		by("internal/consensus/shardlog/wal", "TestAnUnreadableHeaderNeverJoinsANewTermToAStaleTail"),
	plant("copy-written-over-the-last", walFolder+"/write.go", `(l.nextSlot + 1) % copySlots`, `0`).by(walFolder, "TestATornBatchLeavesTheCopyOfTheOneBefore"),
	plant("recovered-batch-not-noted", walFolder+"/synced.go", `return l.noteFile.Sync()`, `return nil`).by(walFolder, "TestAStartNotesWhatItKeeps"),
	plant("outage-taken-for-damage", guardFile, `return failures <= min(blank, 1)`, `return failures+blank >= 0`).
		by("internal/shard", "TestADiskOnWhichEveryReadFailsStopsTheNodeAndCostsNothing"),
	plant("unreadable-vote-forgotten", "internal/sys/disk/cell_read.go", `case HasUnreadable(slot):`, `case false:`).
		by("internal/sys/disk", "TestACellNeverFallsBackFromAValueThatItCannotRead"),
}
