package main

func init() { bugs = append(bugs, outcomeBugs...) }

var outcomeBugs = []bug{
	plant("try-put-off-past-the-spends-end", "internal/gateway/dispatch/answers.go",
		`min(d.now+retryAfter, r.Born+d.timing.UnacceptedLife)`, `d.now+retryAfter`).
		by("internal/gateway", "TestAnUnacceptedSpendEndsOnTimeWhateverItWasWaitingFor"),

	plant("near-seats-not-asked-for-each-spend", "internal/shard/flow/gauges.go", `trip > nearTrip {`, `trip >= 0 {`).
		by("internal/shard", "TestSpendsAreRefusedBeforeASilentCertifiersAnswerIsOverdue"),
}
