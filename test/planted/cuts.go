package main

import "keelstone.example/keelstone/test/sim"

const moveFile = "internal/consensus/attest/move.go"

var cutBugs = []bug{
	plant("cut-needs-no-signature", moveFile, `return !m.stays() && !m.restarts(nodes)`, `return false`).in(sim.Forgeries),
	plant("cut-signature-unchecked", moveFile, `bad := firstInvalid(signed); bad >= 0`, `bad := firstInvalid(signed); false`).in(sim.Forgeries),
	plant("cut-uses-up-the-terms", fenceFile, `to.Term <= max(from.Term, Ceiling(now, from.Term)) && `, ``).in(sim.Forgeries),
	plant("cut-uses-up-the-indexes", fenceFile, ` && to.Index-min(to.Index, from.Index) <= leap`, ``).in(sim.Forgeries),
	plant("split-not-in-the-roster", moveFile, `m.splits() && !slices.Contains(`, `false && !slices.Contains(`).in(sim.Forgeries),
	plant("mark-needs-no-ack", "internal/consensus/fence/verify.go", `if acknowledged || len(`, `if acknowledged || true || len(`).in(sim.LyingReplicas),
	plant("mark-verified-by-an-old-roster", "internal/consensus/fence/verify.go", `if r.env.Roster() == nodes {`, `if true {`).
		by("internal/consensus/fence", "TestAKeyThatLeavesWhileItsAckIsVerifiedDoesNotCount"),
	plant("cut-needs-no-cosignature", moveFile, `if len(replicas) == 1 {`, `if true {`).in(sim.LyingReplicas),
	plant("follower-cosigns-anything", "internal/shard/cosign/signer.go", `case held == a.Passage:`, `case true:`).in(sim.LyingReplicas),
	plant("follower-stores-anything", "internal/consensus/shardlog/vet.go", `case a.verdict != nil:`, `case false:`).in(sim.FalseEntries),
	plant("follower-follows-anyone", "internal/consensus/shardlog/log.go", `if l.mandated(peer, m.Term) {`, `if true {`,
		"internal/consensus/shardlog/raft.go", `!l.mandated(peer, a.Term) || `, ``).in(sim.FalseLeaders),
	plant("relayed-agenda-unchecked", "internal/shard/relay.go", `&& from.SignedNow(`, `|| from.SignedNow(`).
		by("internal/shard", "TestAFollowerCannotInventAnAgenda"),
	plant("offer-signature-unchecked", moveFile, `firstInvalid(append(b.signed, signed...))`, `firstInvalid(append(b.signed, signed...)[:len(b.signed)])`).
		by("internal/sequencer", "TestAnOfferThatItsShardDidNotSignSpoilsNoHeader"),
}
