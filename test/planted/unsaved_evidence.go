package main

import "keelstone.example/keelstone/test/sim"

const (
	keepersFile = "internal/shard/propose/keepers.go"
	planFile    = "internal/shard/propose/plan.go"
	acceptFile  = "internal/shard/admit/accept.go"
	stashFolder = "internal/certifier/check/stash/"
)

func init() { bugs = append(bugs, unsavedEvidenceBugs...) }

var unsavedEvidenceBugs = []bug{
	plant("evidence-never-synced", stashFolder+"series.go", `err = f.Sync()`, `_ = f`).in(sim.LostMemories),
	plant("short-file-of-evidence-emptied-by-the-next-write", stashFolder+"series.go", `isNew, offset, disk`, `isNew || offset == 0, offset, disk`).
		by("internal/certifier/check", "TestAPowerCutDuringAWriteCostsNoEarlierEvidence"),
	plant("witnesses-never-read-back", stashFolder+"load.go", `slices.Clip(read.parts)`, `slices.Clip(read.parts[:0])`).in(sim.LostMemories),
	plant("receipts-never-read-back", stashFolder+"load.go", `, read.receipts`, `, nil`).in(sim.LostMemories),
	plant("attested-before-the-witness-is-synced", "internal/certifier/check/build.go", `min(b.written, b.stashed)`, `b.written`).
		by("internal/certifier/check", "TestASeatAnswersForNoEvidenceThatAPowerCutWouldTake"),
	plant("repeated-deposit-answered-before-its-sync", stashFolder+"stash.go", `if of.receipts.unwritten == 0 {`, `if true {`).
		by("internal/certifier/check", "TestARepeatedDepositIsAnsweredAndNotStoredAgain"),
	plant("witness-from-a-far-round-taken", "internal/certifier/check/slices.go", ` || !c.inReach(m.Round)`, ``).
		by("internal/certifier/check", "TestASeatThatIsFarBehindAnswersForNoWitnessUntilItHasStoredIt"),
	plant("stash-has-no-limit", stashFolder+"stash.go", `s.weight(shard) < limit && `, ``).
		by("internal/certifier/check", "TestAReplicaThatFloodsTheStashMeetsItsOwnLimitAndCrowdsOutNoOtherShard"),
	plant("excused-seat-stores-no-witness", "internal/certifier/check/keep.go", `if len(leaves) > 0 {`, `if !b.excused && len(leaves) > 0 {`).in(sim.ScatteredWitnesses),
	plant("three-seats-attest-before-their-sync", "internal/certifier/check/keep.go", ` && !excused.Blocking()`, ``).
		by("internal/certifier/check", "TestASeatStoresEveryWitnessAndAttestsFirstOnlyIfItIsOneOfAtMostTwoThatAreExcused"),
	plant("torn-witness-hides-its-second-copy", "internal/certifier/check/carry/replay.go", `len(body.Witness)+len(body.Absences) > 0`, `len(body.Witness) >= 0`).
		by("internal/certifier/check", "TestADamagedCopyOfAWitnessHidesNoOther"),

	plant("slices-follow-no-plan-in-a-long-failure", planFile, `return p.cfg.Rounds.Stopped() || p.cfg.Routes.Full()`, `return p.cfg.Routes.Full()`).in(sim.LongFailures),
	plant("full-seats-are-sent-no-plan", planFile, `return p.cfg.Rounds.Stopped() || p.cfg.Routes.Full()`, `return p.cfg.Rounds.Stopped()`).
		by("internal/shard", "TestABacklogIsCertifiedThoughTheSeatsAreFullWhenAFailureEnds"),
	plant("ordinary-slice-waits-for-room", planFile, `if s.plan != nil || !s.p.plans() {`, `if true {`).
		by("internal/shard", "TestABacklogIsCertifiedThoughTheSeatsAreFullWhenAFailureEnds"),
	plant("each-leader-names-its-own-plan", planFile, `[]any{span.First,`, `[]any{p.term, span.First,`).in(sim.LongFailures),
	plant("planned-witness-stored-again", "internal/certifier/check/slices.go", `if !stored {`, `if !stored || b.plan != 0 {`).in(sim.LongFailures),
	plant("planned-witness-taken-for-stored", stashFolder+"copies.go", `return bytes.Equal(stored.Witness, body.Witness) &&`, `return true || bytes.Equal(stored.Witness, body.Witness) &&`).
		by("internal/certifier/check", "TestADamagedCopyOfAPlannedStepIsStoredAgain"),
	plant("unsynced-witness-taken-for-stored", stashFolder+"load.go", ` && disk.MakeDurable(s.env.FS, f.name) == nil`, ``).
		by("internal/certifier/check", "TestACopyThatAKilledSeatNeverSyncedIsSyncedBeforeItCounts"),
	plant("unsynced-spends-taken-for-kept", "internal/certifier/check/kept/copies.go", `!f.open || `, ``).
		by("internal/certifier/check", "TestACopyThatAKilledSeatNeverSyncedIsSyncedBeforeItCounts"),
	plant("next-round-waits-for-room-that-later-ones-free", "internal/certifier/check/keep.go", `return b.plan != 0 && b.id.Round`, `return false && b.id.Round`).
		by("internal/certifier/check", "TestTheNextRoundsPlannedSliceIsAttestedThoughItsShardHasNoRoom"),

	plant("accepted-before-its-step", acceptFile, ` && a.cfg.Witnessed(b.Entry)`, ``).
		by("internal/shard", "TestNoSpendIsAcceptedUntilEnoughSeatsHaveSavedItsEvidence"),
	plant("accepted-on-a-step-above-a-gap", keepersFile, `case s.landed() < len(s.steps):`, `case false:`).
		by("internal/shard/propose", "TestAnEntryIsWitnessedOnlyIfItsStepAndAllBelowItAreAttested"),
	plant("duplicate-accepted-ahead-of-its-receipt", acceptFile, ` && !b.deposit {`, ` {`).
		by("internal/shard", "TestNoSpendIsAcceptedUntilEnoughSeatsHaveSavedItsEvidence"),
	plant("accepted-with-four-receipts", "internal/shard/propose/receipts.go", `if d.saved.Quorum() {`, `if d.saved.Len() >= 4 {`).
		by("internal/shard", "TestNoSpendIsAcceptedUntilEnoughSeatsHaveSavedItsEvidence"),
	plant("short-deadline-promised", acceptFile, ` && !b.tooShort`, ``).
		by("internal/shard", "TestALeaderThatHasVerifiedNoneOfTheLastRoundsPromisesNoShortDeadline"),
	plant("marked-spend-called-accepted", "internal/gateway/dispatch/answers.go", `onlyMarked: a.Kind == wire.Marked`, `onlyMarked: false`).in(sim.ScatteredWitnesses),

	plant("receipts-from-before-a-split-are-not-found", "internal/certifier/check/tracer.go", ` || wire.LoggedIn(entry.Deadline) <= youngest`, ``).
		by("internal/certifier/check", "TestASeatNamesTheShardThatAcceptedASpendBeforeASplit"),

	plant("proof-not-carried-back-from-uncertified-rounds", "internal/crypto/insert/insert.go",
		`before = w.above(depth, side, before, sibling)`, `tracer := w.Tracer; w.Tracer = nil; before = w.above(depth, side, before, sibling); w.Tracer = tracer`).
		in(sim.ScatteredWitnesses),
	plant("proof-needs-one-seat-with-every-round", "internal/gateway/dispatch/carried.go", `partial = &partialProof{root, d.Bytes(), d.Progress()}`, `return c, d == nil`).
		in(sim.MissedWitnesses),
}
