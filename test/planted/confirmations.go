package main

import "keelstone.example/keelstone/test/sim"

const (
	pollFile  = "internal/certifier/poll.go"
	marksFile = "internal/gateway/dispatch/marks.go"
)

var confirmationBugs = []bug{
	plant("seat-confirms-without-its-lock", pollFile,
		`max(c.voter.Epoch.Base.Round, c.voter.State.Rank().Round)`, `c.voter.Epoch.Base.Round`).in(sim.HiddenRounds),
	plant("seat-confirms-while-catching-up", pollFile, `if c.mayVote() &&`, `if c.seated &&`).
		by("internal/certifier", "TestACertifierSignsItsLockAndNothingUntilItHasCaughtUp"),
	plant("gateway-takes-any-statement", "internal/gateway/fresh/polls.go",
		`if p == nil || !sigcheck.One`, `if p == nil || false && !sigcheck.One`).by("internal/gateway", "TestTwoBadSeatsDelayNoLookup"),
	plant("gateway-keeps-a-proof-from-before-the-confirmed-round", "internal/gateway/dispatch/held.go",
		`max(r.MinRound, p.Confirmation().Round)`, `r.MinRound`).in(sim.HiddenRounds),
	plant("gateway-goes-by-a-replicas-log-for-pending", marksFile, `if proved.Pending {`, `if true {`).in(sim.HiddenRounds),
	plant("gateway-goes-by-two-seats-for-pending", "internal/gateway/fresh/marks.go", `high[proof.Quorum-1]`, `high[1]`).in(sim.HiddenRounds),
	plant("replica-claims-more-log-than-it-has-read", "internal/shard/prove/lookup.go", `LogEnd: end}`, `LogEnd: end + 1000}`).in(sim.HiddenRounds),
	plant("four-fast-clocks-date-a-round", "internal/sequencer/clock.go", `clocks[len(clocks)-proof.Quorum]`, `clocks[len(clocks)-proof.Quorum+1]`).
		by("internal/sequencer", "TestFourFastClocksDateNoRoundInTheFuture"),
}
