package main

import "keelstone.example/keelstone/test/sim"

// These are bugs of a certifier whose key is in an agent.
func init() {
	const (
		signingFile = "internal/certifier/signing.go"
		queue       = "internal/cluster/signer"
	)
	bugs = append(bugs,
		plant("late-signature-leaves", signingFile, `if c.right() != decided {`, `if false {`).in(sim.Agents),
		plant("late-grant-leaves-without-a-lease", signingFile, `if !l.c.tenure.Held() {`, `if false {`).
			by("internal/certifier", "TestALateSignatureDoesNotLeaveOnceTheLeaseIsLost"),
		plant("late-grant-leaves-in-another-generation", "internal/consensus/fence/grants.go", ` && r.env.Entry().Generation() == m.Generation`, ``).
			by("internal/certifier", "TestALateSignatureDoesNotLeaveInALaterGeneration"),
		plant("hung-agent-goes-unnoticed", queue+"/signer.go", `case l.busy && waited >= HungAfter`, `case false && waited >= HungAfter`).in(sim.Agents),
		plant("votes-wait-behind-confirmations", queue+"/signer.go", `if len(q.waiting[asker]) == 0 {`, `if len(q.turns) > 0 {`).
			by(queue, "TestAVoteWaitsForNoQueueOfConfirmations"),
		plant("agent-is-believed", "internal/crypto/keyagent/keyagent.go", `|| !public.Verify(message, proof.Signature(made.Blob))`, ``).
			by("internal/crypto/keyagent", "TestWhatAnAgentReturnsIsChecked"),
	)
}
