package main

import "keelstone.example/keelstone/test/sim"

// These bugs let a seat's earlier process count, after the seat has been admitted again.
func init() {
	const freshFolder, replaced = "internal/gateway/fresh", "TestAReplacedProcessCompletesNoPoll"
	bugs = append(bugs,
		plant("confirmation-names-no-generation", pollFile, `c.voter.Epoch.Number, c.env.Entry().Generation(),`, `c.voter.Epoch.Number, 0,`).in(sim.SecondCopies),
		plant("gateway-can-mix-generations", "proof/nonce.go", `PutUint64(leaf[HashSize-8:], generation)`, `PutUint64(leaf[HashSize-8:], 0)`).
			bySeat("TestNoGatewayCanJoinAReplacedProcessesConfirmationToItsPeers"),
		plant("gateway-mixes-generations", freshFolder+"/polls.go", ` && s.generation == generation`, ``).by(freshFolder, replaced),
		plant("replaced-process-vouches-for-a-log", freshFolder+"/marks.go", ` && p.extentsIn[seat] == generation`, ``).by(freshFolder, replaced),
		plant("replaced-process-keeps-a-leader-sure", fenceFolder+"/restart.go", `until, h.Generation`, `until, 0`).
			by(fenceFolder, "TestALeaderIsIrreplaceableOnlyOnAnswersOfOneGeneration"),
		plant("replaced-process-keeps-its-lease", tenureFile, `theirs < approved || t.replaced(from, m.Generation)`, `theirs < approved`).in(sim.SecondCopies),
	)
}
