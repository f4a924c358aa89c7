package main

// These bugs let what a dead liar has logged harm its successors.
func init() {
	bugs = append(bugs,
		plant("distant-deadline-holds-up-the-log", "internal/shard/propose/steps.go", `min(wire.LoggedIn(e.Deadline), p.cfg.Rounds.Newest())`, `wire.LoggedIn(e.Deadline)`).
			by("internal/shard", "TestAnEntryWithADistantDeadlineHoldsUpNoLaterSpend"),
		plant("another-leaders-signatures-are-archived", "internal/shard/ledger/forged.go", `e.Term == trusted {`, `trusted != 0 {`).
			by("internal/shard", "TestASpoiledSignatureUnderACertifiedCutIsNotArchived"),
	)
}
