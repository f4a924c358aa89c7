package main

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
		plant("retired-proof-is-not-renewed", logFolder+"/terms.go", `&& s.marker.Stranded()`, `&& false`).
			by(logFolder, "TestSeatsThatCannotSkipOnARetiredKeysNoteGetANewTerm"),
		plant("leader-leaves-in-a-pause", fenceFolder+"/marker.go", `return answered && `, `return (answered || true) && `).
			by(logFolder, "TestALeaderWhoseProofIsRetiredStaysWhileThreeSeatsAreDown"),
	)
}
