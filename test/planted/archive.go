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
	plant("bases-not-read-back", sweepFile, `size, err := v.archive.CheckBase(ctx, subtree, round, based)`, `size := 0`).in(sim.LossyArchives),
	plant("log-not-held-for-mending", "internal/shard/archiver/archiver.go", `index := max(s.settled.logIndex, s.unloaded.logIndex)`, `index := max(s.settled.logIndex, a.ledger.Span().Index)`,
		"internal/shard/archiver/archiver.go", `	a.holdLog()
}

// holdLog`, `	if a.ledger != nil {
		a.holdLog()
	}
}

// holdLog`).in(sim.LossyArchives),
	plant("runs-written-without-a-label", "internal/shard/archiver/pen.go", `0, v.archive.CheckLabel(ctx)`, `0, error(nil)`).
		by("internal/shard/archiver", "TestNoRunIsWrittenToAPlaceThatHasNoLabel"),

	// These need a wrong leaf under a good checksum, an archive that outlives the logs, or a large tree.
	plant("base-not-checked-against-its-root", basesFile, `root != v.round.Roots[subtree]`, `root.IsZero() && false`).
		by("internal/shard", "TestABaseIsNotWrittenFromLeavesThatMissTheirRoot"),
	plant("runs-not-compared-with-the-tree", sweepFile, `p.own[subtree] != p.archived[subtree]`, `false`).
		by("internal/shard", "TestAWrongLeafInARunIsCoveredByANewBase"),
	plant("old-rounds-not-swept", "internal/shard/archiver/sweep_rounds.go", `	if !s.whole || v.now >= s.restUntil {`, `	if s.whole = true; s.whole {
		return s.progress(v), nil
	} else {`).by("internal/shard", "TestAnIncompleteCopyIsNotCurrentUntilItIsWhole"),
	plant("lowest-stale-base-first", basesFile, `b.round < oldest.round`, `!oldest.exists`).
		by("internal/shard/archiver", "TestEverySubtreeHasItsTurnForANewBase"),
}
