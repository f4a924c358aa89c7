package main

// witnessBugs let a network that went back whole ignore a client, or let anyone stop a sound one.
var witnessBugs = []bug{
	plant("witnessed-round-stops-no-vote",
		vouch+"/witness.go", `(!g.lacksWitnessed() || follows(header, g.witnessed.round.Header))`, `true`).
		by(vouch, "TestAClientStopsANetworkThatWentBackWhole"),
	plant("witnessed-round-is-not-stored",
		vouch+"/witness.go", `if w.stored || g.env.Elapsed()-w.since < showEvery {`, `if true {`).
		by(vouch, "TestAClientStopsANetworkThatWentBackWhole"),
	plant("witnessed-round-is-not-judged",
		vouch+"/witness.go", `case judge.Sitting(m.Rounds()...) != nil:`, `case false:`).
		by(vouch, "TestOnlyTheSittingCommitteesRoundsAreWitnessed"),
}
