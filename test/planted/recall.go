package main

// These bugs have a seat say that it has noted another mark than it has.
func init() {
	const heardOf = "TestASeatThatLostItsDataRecallsNoMarkThatAPeerHasOnlyHeardOf"
	bugs = append(bugs,
		plant("rival-of-one-length-becomes-the-mark", fenceFolder+"/registry.go", `noted.Mark, noted.Noted = r.record(n.Claim.Shard).Mark, rec.Noted`, `noted.Noted = rec.Noted`).
			by(fenceFolder, "TestARivalOfTheSameLengthDoesNotBecomeASeatsHighestMark"),
		plant("wiped-seat-recalls-hearsay", chainFile, `theirs.Claim.Shard, theirs.Noted`, `theirs.Claim.Shard, theirs.Mark.Tip()`).by(fenceFolder, heardOf),
		plant("wiped-seat-recovers-before-it-recalls", fenceFolder+"/doubt.go", ` || contested || forgot`, ` || contested || forgot && false`).by(fenceFolder, heardOf),
	)
}
