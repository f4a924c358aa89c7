package main

import "keelstone.example/keelstone/test/sim"

const (
	pollFile    = "internal/certifier/poll.go"
	surveysFile = "internal/shard/prove/surveys.go"
)

var confirmationBugs = []bug{
	plant("seat-confirms-without-its-lock", pollFile,
		`max(c.voter.Epoch.Base.Round, c.voter.State.Rank().Round)`, `c.voter.Epoch.Base.Round`).in(sim.HiddenRounds),
	plant("seat-confirms-while-catching-up", pollFile, `if c.mayVote() &&`, `if c.seated &&`).
		by("internal/certifier", "TestACertifierSignsItsLockAndNothingUntilItHasCaughtUp"),
	plant("restored-seat-confirms-after-the-count", pollFile, `&& c.knowsItsLock()`, ``).in(sim.RestoredSeats),
	plant("any-lock-ends-a-seats-doubt", "internal/certifier/rejoin.go", `r.asked != nil && rank.Compare(*r.asked) >= 0`, `true`).
		by("internal/certifier", "TestAWipedSeatConfirmsNothingUntilItLocksANewRound"),
	plant("gateway-takes-any-statement", "internal/gateway/dispatch/confirmations.go",
		`if p == nil || !v.Judge`, `if p == nil || false && !v.Judge`).by("internal/gateway", "TestTwoBadSeatsDelayNoLookup"),
	plant("gateway-keeps-a-proof-from-before-the-confirmed-round", "internal/gateway/dispatch/held.go",
		`max(r.MinRound, p.confirmed.round)`, `r.MinRound`).in(sim.HiddenRounds),
	plant("replica-goes-by-its-own-log-for-pending", "internal/shard/prove/lookup.go",
		`!asks[i].Pending && !m.Outcomes`, `false`).in(sim.HiddenRounds),
	plant("replica-goes-by-two-seats-for-pending", surveysFile, `reached >= proof.Quorum`, `reached >= 2`).in(sim.HiddenRounds),
}
