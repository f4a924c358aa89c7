package main

import "keelstone.example/keelstone/test/sim"

const (
	fenceFolder   = "internal/consensus/fence"
	vectorsFile   = fenceFolder + "/forgotten.go"
	sinceCaughtUp = "TestAnAnswerDoesNotCountWithThoseOfPeersThatItsSeatHasSinceCaughtUpFrom"
)

// These bugs let a quorum count an answer that its seat has forgotten.
func init() {
	bugs = append(bugs,
		plant("forgotten-note-counts", vectorsFile, ` || !s.together(five)`, ``).in(sim.ForgottenNotes),
		plant("briefing-leaves-no-trace", count, `c.registry.Briefing(from.Index, m.Nonce)`, ``).in(sim.ForgottenNotes),
		plant("restart-leaves-no-trace", fenceFolder+"/registry.go", `env.Rand().Uint64()`, `0`).by(fenceFolder, sinceCaughtUp),
		plant("forgotten-grant-counts", fenceFolder+"/candidacy.go", `seats := c.stamps.`, `seats := new(Stamps).`).by(fenceFolder, sinceCaughtUp),
		plant("tails-stand-in-for-a-fifth-peer", doubtFile, "if r.LacksPeers() {\n\t\treturn false", "if false {\n\t\treturn false").
			by(fenceFolder, "TestARegistryInDoubtServesNoShardWithoutItsOperatorsWord"),
		plant("tail-outlasts-its-process", doubtFile, `own && tail.Process != c.Nonce || `, ``).
			by(fenceFolder, "TestARegistryInDoubtCountsNoTailFromBeforeAReplicasRestart"),
		plant("forgotten-suspension-counts", "internal/ops/recovery/newlog/look.go", `l.survey.stamps.Quorum(seats.Has) == nil`, `!seats.Quorum()`).
			by("internal/ops/recovery/newlog", "TestASuspensionThatItsSeatMayHaveForgottenDoesNotCount"),
		plant("late-parent-ends-a-seats-doubt", sealedFile, `r.met = maps.Clone(s.met)`, `r.nonces, r.met = a.nonces, maps.Clone(s.met)`).
			by(sequencerFolder, "TestARoundThatIsPreparedAfterItsChildEndsNoSeatsDoubt"),
		plant("suspension-is-forgotten", count, `m.Intact && suspendedAlike`, `m.Intact && (suspendedAlike || true)`).
			by("internal/certifier", "TestAWipedSeatCountsNoPeerWhoseSuspensionItLacks"),
	)
}
