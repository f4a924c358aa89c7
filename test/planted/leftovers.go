package main

// These bugs let a replica that lies harm those that come after it.
func init() {
	bugs = append(bugs,
		plant("distant-deadline-holds-up-the-log", "internal/shard/propose/steps.go", `min(wire.LoggedIn(e.Deadline), p.cfg.Rounds.Newest())`, `wire.LoggedIn(e.Deadline)`).
			by("internal/shard", "TestAnEntryWithADistantDeadlineHoldsUpNoLaterSpend"),
		plant("another-leaders-signatures-are-archived", "internal/shard/ledger/forged.go", `e.Term == trusted {`, `trusted != 0 {`).
			by("internal/shard", "TestASpoiledSignatureUnderACertifiedCutIsNotArchived"),
		plant("source-takes-back-what-its-learner-holds", logFolder+"/learn.go", `replaces && s.keeps(old)`, `replaces && s.keeps(old) && false`).
			by(logFolder, "TestASourceCannotTakeBackWhatALearnerHasToldTheSeatsThatItHolds"),
		plant("learner-keeps-a-replaced-entry", logFolder+"/learn.go", `s.overrules[seat] = mark.Term
`, `s.overrules[seat] = 0
`).by(logFolder, "TestALearnerGivesUpWhatItHeldForALaterTermsMarks"),
	)
}
