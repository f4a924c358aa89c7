package main

import "keelstone.example/keelstone/test/sim"

const (
	judgeFile = "internal/consensus/trust/judge.go"
	seatsFile = "internal/consensus/trust/seats.go"
	siftFile  = "internal/consensus/trust/sift.go"
)

var retiredKeyBugs = []bug{
	plant("finished-epoch-believed-by-votes", judgeFile, ` || j.verifier.CheckTrusted(c, nil) != nil`, ``).in(sim.RetiredKeys),
	plant("old-network-file-believed", judgeFile, `j.staying(c.Votes, listed) < proof.Quorum`, `false`).in(sim.RetiredKeys),
	plant("handover-on-the-word-of-two", seatsFile, `len(copies) >= agreeing`, `len(copies) >= 2`).in(sim.RetiredKeys),
	plant("epoch-confirmed-by-two", seatsFile, `!d.confirmed.Quorum()`, `d.confirmed.Len() < 2`).in(sim.RetiredKeys),
	plant("history-path-not-checked", siftFile, `j.checkTie(tie.From, tie) == nil`, `true`).in(sim.RetiredKeys),
	plant("gateway-believes-votes", "internal/gateway/netview/chain.go",
		`certified, err := ch.judge.Checkpoint(c)`, `certified, err := ch.judge.Votes(c)`).in(sim.RetiredKeys),
	plant("replica-believes-votes", "internal/consensus/rounds/store.go",
		`if errs[i] == nil {`, `if errs[i] == nil || errors.Is(errs[i], trust.ErrUntied) || errors.Is(errs[i], trust.ErrUnconfirmed) {`).in(sim.RetiredKeys),
	plant("certifier-believes-votes", "internal/certifier/learn.go",
		`if errs[i] == nil && `, `if (errs[i] == nil || errors.Is(errs[i], trust.ErrUntied) || errors.Is(errs[i], trust.ErrUnconfirmed)) && `).in(sim.RetiredKeys),

	// A run is too short for these, or has no rotation or abandoned round to complete.
	plant("old-answers-confirm", seatsFile, `d == nil || id != d.question`, `d == nil`).
		by("internal/consensus/trust", "TestADepartingSeatsLastRoundNeedsFiveLaterAnswers"),
	plant("history-path-not-served", "internal/consensus/rounds/serve.go", `c.Round >= r.Latest || `, `true || `).
		by("internal/consensus/rounds", "TestANewReplicaCrossesALongFinishedEpochAndStoresNoForgery"),
	plant("archive-gives-no-path", "internal/shard/backfill/rounds.go", `if !r.cfg.Rounds.Judge().NeedsTie(from.Checkpoint()) {`, `if true {`).
		by("internal/shard/backfill", "TestTheArchiveAloneGivesALongFinishedEpoch"),

	plant("certifier-gives-no-path", "internal/certifier/check/kept/serve_rounds.go", `n > 0 && reply.Rounds[n-1].Header.Round < r.newest.Header.Round`, `false`).
		by("internal/shard/backfill", "TestTheCertifiersAloneGiveALongFinishedEpoch"),
	plant("rescue-takes-untied-batch", "internal/ops/recovery/lostdata/rounds.go", `round.Header == last.Header || `, `true || `).
		by("internal/ops/recovery/lostdata", "TestNoBatchIsTakenFromAnArchiveThatRetiredKeysForged"),
}
