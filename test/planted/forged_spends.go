package main

import "keelstone.example/keelstone/test/sim"

// These bugs are in how replicas check on doubt the signatures that they stored unchecked.
func init() {
	const forgedLose, ridOfForger = "TestForgedSpendsInALargeEntryLose", "TestTheOnlyShardIsRidOfALeaderThatLogsAForgery"
	bugs = append(bugs,
		plant("new-leader-checks-no-signature", "internal/shard/loading.go", ` && !r.ledger.CheckUpTo(r.ledger.End())`, ``).in(sim.ForgedSpends),
		plant("cosigner-checks-no-signature", "internal/shard/cosign/losers.go", `e.Checked(s.env.Network.ID, raw.Data)`, `e`).in(sim.ForgedSpends),
		plant("missed-root-raises-no-doubt", "internal/shard/ledger/apply.go", `if l.CheckUpTo(span.Index) {`, `if false {`).in(sim.ForgedSpends),
		plant("forged-spend-is-pending", "internal/shard/admit/admitter.go", `if !e.Forged(i) {`, `if true {`).by("internal/shard", forgedLose),
		plant("forged-spend-is-archived", "internal/shard/ledger/forged.go", `e.Term == trusted {`, `true {`).by("internal/shard", forgedLose),
		plant("forger-is-not-challenged", logFolder+"/mandates.go", `l.Challenge()`, ``).by("internal/shard", ridOfForger),
		plant("forger-does-not-resign", logFolder+"/mandates.go", `l.stepDown("it has logged a false entry")`, ``).by("internal/shard", ridOfForger),
		plant("seats-word-convicts-a-leader", "internal/shard/ledger/forged.go", `spendbatch.Batch(spend), 1) != nil`, `spendbatch.Batch(spend), 1) == nil`).
			by("internal/shard", "TestSeatsThatCallTrueSpendsForgedMoveNoLead"),
		plant("digest-leaves-out-the-signatures", "internal/consensus/attest/attest.go", `return sha256.Sum256(spends)`, `return sha256.Sum256(spends[:min(len(spends), 64)])`).
			by("internal/shard", "TestNoRoundTakesASpendWhoseSignatureOnlyTheSeatsHave"),
	)
}
