package main

import "keelstone.example/keelstone/test/sim"

// These bugs let a certifier's retired key bear out a rival of a marked entry, or stop a shard that needs such a key.
func init() {
	bugs = append(bugs,
		plant("retired-keys-grant-names-a-mark", fenceFolder+"/signed.go", `return !g.valid(network, r, t.Claim, t.Generation)`,
			`return !signedBy(r, roster.CertifierName(int(g.Seat)), g.message(network, t.Claim, t.Generation), g.Signature)`).
			by(logFolder, "TestALiarWithARetiredKeyReplacesNoMarkedEntry"),
		plant("retired-keys-prove-a-mark", fenceFolder+"/proof.go", `if valid {`,
			`if seat, _ := nodes.Node(roster.CertifierName(int(notes[i].Seat))); valid || len(seat.FormerKeys) > 0 {`).
			by(logFolder, "TestRetiredKeysProveNoRivalOfAMarkedEntry"),
		plant("retired-grants-are-not-renewed", traceFile, `s != nil && l.grantRetired()`, `s != nil && l.grantRetired() && false`).
			by(logFolder, "TestAFollowerThatNeedsRetiredGrantsGetsANewTerm"),
		plant("retired-proof-is-not-renewed", logFolder+"/proofs.go", `s.stranded && before`, `s.stranded && before && false`).
			by(logFolder, "TestSeatsThatCannotSkipOnARetiredKeysNoteGetANewTerm"),
		plant("retired-keys-grant-opens-a-rival-term", fenceFolder+"/signed.go", `return !g.valid(network, r, t.Claim, t.Generation)`,
			`return !signedBy(r, roster.CertifierName(int(g.Seat)), g.message(network, t.Claim, t.Generation), g.Signature)`).in(sim.RetiredGrants),
		plant("follower-waits-for-retired-grants", traceFile, `s != nil && l.grantRetired()`, `s != nil && l.grantRetired() && false`).in(sim.OutlastedSeats),
		plant("old-notes-keep-a-stranded-term", fenceFolder+"/marker.go", `return answered && `, `return answered && !m.Witnessed() && `).in(sim.OutlastedSeats),
		plant("grants-are-judged-once", logFolder+"/mandates.go", `|| lacksGrants)`, `|| lacksGrants && false)`).in(sim.OutlastedSeats),
		plant("leader-leaves-in-a-pause", fenceFolder+"/marker.go", `return answered && `, `return (answered || true) && `).
			by(logFolder, "TestALeaderWhoseProofIsRetiredStaysWhileThreeSeatsAreDown"),
	)
}
