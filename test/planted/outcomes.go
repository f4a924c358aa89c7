package main

import "keelstone.example/keelstone/test/sim"

const (
	depositFile = "internal/shard/propose/evidence.go"
	stashFile   = "internal/certifier/check/stash.go"
)

func init() { bugs = append(bugs, outcomeBugs...) }

var outcomeBugs = []bug{
	plant("try-put-off-past-the-spends-end", "internal/gateway/dispatch/answers.go",
		`min(d.now+retryAfter, r.Born+d.timing.UnacceptedLife)`, `d.now+retryAfter`).
		by("internal/gateway", "TestAnUnacceptedSpendEndsOnTimeWhateverItWasWaitingFor"),

	plant("evidence-never-synced", stashFile, `err = f.Sync()`, `_ = f`).in(sim.LostMemories),
	plant("evidence-never-read-back", stashFile, `found(e)`, `_ = e`).in(sim.LostMemories),
	plant("receipts-not-stored", "internal/certifier/check/evidence.go", `for _, m := range e.receipts {
		s.Receipts`, `for _, m := range e.receipts[:0] {
		s.Receipts`).in(sim.LostMemories),
	plant("evidence-answered-for-before-its-sync", stashFile, `if s.bytes == 0 {`, `if true {`).
		by("internal/certifier/check", "TestASeatAnswersForNoEvidenceThatAPowerCutWouldTake"),
	plant("accepted-with-two-keepers", depositFile, `d.hasAbsences.Len() >= keepers`, `d.hasAbsences.Len() >= keepers-1`).
		by("internal/shard", "TestNoSpendIsAcceptedUntilEnoughSeatsHaveSavedItsEvidence"),
	plant("accepted-with-four-receipts", depositFile, `d.done != nil && d.hasReceipts.Quorum()`, `d.done != nil && d.hasReceipts.Len() >= 4`).
		by("internal/shard", "TestNoSpendIsAcceptedUntilEnoughSeatsHaveSavedItsEvidence"),
	plant("step-offered-with-no-saved-witness", "internal/shard/propose/slice.go", ` || st.saved.Len() < keepers {`, ` {`).
		by("internal/shard", "TestNoStepIsOfferedUntilThreeSeatsHaveSavedItsWitness"),
	plant("proof-needs-one-seat-with-every-round", "internal/gateway/dispatch/carry.go", `d.askPartWay(r, rt, from)`, ``).in(sim.MissedWitnesses),
	plant("absence-proof-dropped-at-any-cut", "internal/cluster/absent/absent.go", `b.Index <= span.Index && span.Index-b.Index < restartJump`, `span.Index > 0`).
		in(sim.UnmarkedDeaths),

	plant("near-seats-not-asked-for-each-spend", "internal/shard/flow/gauges.go", `trip > nearTrip {`, `trip >= 0 {`).
		by("internal/shard", "TestSpendsAreRefusedBeforeASilentCertifiersAnswerIsOverdue"),
	plant("newcomer-counts-for-an-acceptance", "internal/shard/propose/routes.go", `r.listed == sitting || `, `true || `).
		by("internal/shard", "TestNoSpendIsAcceptedJustAfterAThirdCertifierFallsSilentInAReplacement"),
}
