package main

import "keelstone.example/keelstone/test/sim"

const (
	cursorFile = "internal/shard/archiver/cursor.go"
	sweepFile  = "internal/shard/archiver/sweep_tree.go"
	basesFile  = "internal/shard/archiver/bases.go"
)

var archiveBugs = []bug{
	plant("runs-not-read-back", cursorFile, `run, err := c.read(ctx, v, first)`, `run, err := c.read(ctx, v, first)
	if archive.IsHole(err) {
		run.Last, err = max(first, c.next), nil
	}`).in(sim.LossyArchives),
	plant("archived-before-read-back", "internal/shard/archiver/status.go", `Round: s.fresh.round`, `Round: min(s.runs.round, max(s.rounds.round, s.fresh.round))`).in(sim.LossyArchives),
	plant("spends-not-read-back", cursorFile, `!c.withSpends || `, `true || `).in(sim.LossyArchives),
	plant("bases-not-read-back", sweepFile, `size, err := v.archive.Paced(pace.wait).CheckBase(ctx, subtree, round, based)`, `size := 0`).in(sim.LossyArchives),
	plant("log-not-held-for-mending", "internal/shard/archiver/archiver.go", `index := max(s.settled.logIndex, s.unloaded.logIndex)`, `index := max(s.settled.logIndex, view{Config: a.cfg}.span(a.ledger.Applied()).Index)`,
		"internal/shard/archiver/archiver.go", `	a.holdLog()
}

// holdLog`, `	if a.ledger != nil {
		a.holdLog()
	}
}

// holdLog`).in(sim.LossyArchives),
	plant("loose-runs-deleted-though-no-pack-has-them", "internal/store/archive/prune.go", `p.delete(ctx, s, copied)`, `p.delete(ctx, s, append(copied, small...))`).in(sim.Prunes),
	plant("hung-prune-puts-nothing-back", "internal/store/archive/prune.go", `p.DryRun || len(deleted) == 0`, `true`).
		by("internal/store/archive", "TestAPackThatIsHarmedWhileAPruneHangsCostsNoRun"),
	plant("folder-vetted-before-it-was-written", "internal/store/archive/vetted.go", `v.end, v.written+1)`, `v.end)`).
		by("internal/store/archive", "TestAFolderThatWasWrittenAfterTheWalkIsLookedThroughAgain"),
	plant("run-mended-inside-another", cursorFile, `c.anchor.First > 0 && `, `false && `).
		by("internal/shard", "TestAnArchiveThatGoesBackALittleGetsNoRunBesideItsChain"),
	plant("runs-written-without-a-label", "internal/shard/archiver/pen.go", `0, p.checkPlace(ctx, v)`, `0, error(nil)`).
		by("internal/shard/archiver", "TestNoRunIsWrittenToAPlaceThatHasNoLabel"),

	// These need a wrong leaf under a good checksum, an archive that outlives the logs, or a large tree.
	plant("base-not-checked-against-its-root", basesFile, `root != v.round.Roots[subtree]`, `root.IsZero() && false`).
		by("internal/shard", "TestABaseIsNotWrittenFromLeavesThatMissTheirRoot"),
	plant("runs-not-compared-with-the-tree", sweepFile, `p.own[subtree] != p.archived[subtree]`, `false`).
		by("internal/shard", "TestAWrongLeafInARunIsCoveredByANewBase"),
	plant("old-rounds-not-swept", "internal/shard/archiver/sweep_rounds.go", `	if !s.whole || v.now >= s.restUntil {`, `	if s.whole = true; s.whole {
		return s.progress(v), nil
	} else {`).by("internal/shard", "TestAnIncompleteCopyIsNotCurrentUntilItIsWhole"),
	plant("pack-not-read-back", "internal/store/archive/prune.go", `data, err := p.read(ctx, s.packOf(folder), maxObject)`, `data := p.buildPack(folder, originals)`).
		by("internal/store/archive", "TestNothingIsDeletedThatWasNotReadBackFromItsPack"),
	plant("pack-read-back-at-once", "internal/store/archive/prune.go", `if packed {`, `if _, _ = p.deletePacked(ctx, s, folder); packed {`).
		by("internal/store/archive", "TestAPackThatOnlyACacheHasWholeCostsNoRun"),
	plant("kept-bases-not-verified", "internal/store/archive/prune_bases.go", `if sound {`, `if sound || true {`).
		by("internal/store/archive", "TestABaseThatCannotBeVerifiedIsNotOneOfTheTwo"),
	plant("first-base-not-recorded", "internal/store/archive/prune_bases.go", `recorded && first <= old[0].round`, `!recorded || first <= old[0].round`).
		by("internal/store/archive", "TestAPruneLeavesAGapALoss"),
	plant("changed-folder-skipped", "internal/store/archive/vetted.go", `sum != v.walked[folder]`, `sum == 1`).
		by("internal/store/archive", "TestOnlyAFolderThatWasSoundAndHasNotChangedIsSkipped"),
	plant("given-up-spends-fetched", "internal/store/archive/carry.go", `max(spends.Last, kept-1)`, `max(spends.Last, kept-kept)`).
		by("internal/store/archive", "TestACopyDoesNotFetchTheSpendsThatAreGivenUp"),
	plant("given-up-spends-packed", "internal/store/archive/pack.go", `l.last < spendsFrom`, `false`).
		by("internal/store/archive", "TestSpendsInColdStorageStopNoPruneAndHideNoGap"),
	plant("lowest-stale-base-first", basesFile, `b.round < oldest.round`, `!oldest.exists`).
		by("internal/shard/archiver", "TestEverySubtreeHasItsTurnForANewBase"),
}
