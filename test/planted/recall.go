package main

import "keelstone.example/keelstone/test/sim"

// These bugs have a seat say that it has noted another mark than it has.
func init() {
	const heardOf = "TestASeatThatLostItsDataRecallsNoMarkThatAPeerHasOnlyHeardOf"
	bugs = append(bugs,
		plant("rival-of-one-length-becomes-the-mark", fenceFolder+"/registry.go", `noted.Mark, noted.Noted = r.record(n.Claim.Shard).Mark, rec.Noted`, `noted.Noted = rec.Noted`).
			by(fenceFolder, "TestARivalOfTheSameLengthDoesNotBecomeASeatsHighestMark"),
		plant("wiped-seat-recalls-hearsay", chainFile, `theirs.Claim.Shard, theirs.Noted`, `theirs.Claim.Shard, theirs.Mark.Tip()`).by(fenceFolder, heardOf),
		plant("wiped-seat-recovers-before-it-recalls", fenceFolder+"/doubt.go", ` || contested || forgot`, ` || contested || forgot && false`).by(fenceFolder, heardOf),
		plant("agents-grant-leaves-out-its-own-term", fenceFolder+"/grants.go", `	r.env.Sign(to, func(`,
			"	if m.Mark.Term == m.Claim.Term {\n m.Mark = Mark{}\n}\n r.env.Sign(to, func(").in(sim.Agents),
	)
}
