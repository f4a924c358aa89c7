package e2e

import (
	"fmt"
	"slices"
	"testing"

	"keelstone.example/keelstone/test/testnet"
)

// It needs real processes. Simulated commands start 5 ms apart, so no rival would come while the first spend is being logged.
func TestOneOfTwentyRivalsWinsAndTheRestGetItsProof(t *testing.T) {
	n := start(t, "--gateways", "2")
	proofFile := func(rival int) string { return n.Path(fmt.Sprint("proof", rival)) }
	var rivals []*testnet.Job
	for rival := range 20 {
		rivals = append(rivals, n.startSpend("voucher", rival, "--out", proofFile(rival)))
	}
	winner := slices.IndexFunc(rivals, func(j *testnet.Job) bool { return j.Wait().Code == exitDone })
	if winner < 0 {
		t.Fatalf("nobody won: %+v", rivals[0].Wait())
	}
	won := n.parse(exitDone, rivals[winner].Wait()).is("outcome", "certified", "payload", hash(winner))
	binding := []any{"state_id", won.text("state_id"), "payload", hash(winner), "round", won.number("round")}
	for rival, job := range rivals {
		if rival != winner {
			n.parse(exitConflict, job.Wait()).is("outcome", "conflict").is(binding...)
		}
		n.client("verify", proofFile(rival)).is(binding...)
	}
	n.client("status").is("leaves", 1)
}

func TestARetryGetsTheSameBinding(t *testing.T) {
	n := start(t)
	original, duplicate := n.startSpend("voucher", "bob"), n.startSpend("voucher", "bob")
	first := n.parse(exitDone, original.Wait())
	binding := []any{"outcome", "certified", "state_id", first.text("state_id"), "payload", hash("bob"), "round", first.number("round")}
	n.parse(exitDone, duplicate.Wait()).is(binding...)
	n.spend(exitDone, "voucher", "bob").is(binding...)

	n.Leader(0).Kill()
	n.spend(exitDone, "voucher", "bob").is(binding...)

	everyone := n.Nodes("")
	testnet.Kill(everyone...)
	for _, node := range everyone {
		node.Start()
	}
	n.spend(exitDone, "voucher", "bob").is(binding...)
	n.spend(exitConflict, "voucher", "carol").is(binding[2:]...)
	n.client("status").is("leaves", 1)
}

// The spend's call times out after it was logged, which the caller must not take for a refusal.
func TestATimeoutIsUnknownAndItsRetryGetsTheProof(t *testing.T) {
	n := start(t, "--round", "2s") // so that the slow rounds are far from counting as a pause
	candidates := n.Replicas(0)    // any of which may take over as the sequencer
	for _, candidate := range candidates {
		candidate.Set("sequencer.slow", testnet.Fault{Duration: "3s"})
	}
	n.Await("a slow round", func() bool {
		return slices.ContainsFunc(candidates, func(c *testnet.Node) bool { return c.Faults()["sequencer.slow"].Fired > 0 })
	})
	lost := n.spend(exitUnknown, "voucher", "bob", "--timeout", "1s").is("outcome", "unknown", "payload", nil, "round", nil).has("reason")
	for _, candidate := range candidates {
		candidate.Clear("sequencer.slow")
	}
	n.spend(exitDone, "voucher", "bob").is("outcome", "certified", "state_id", lost.text("state_id"))
	n.client("status").is("leaves", 1)
}

func TestASpendExpiresWhileItsShardIsDown(t *testing.T) {
	n := start(t, "--shards", "2", "--round", "500ms")
	source := 0
	// Shard 1 accepts spends, but offers no round its slices.
	for _, replica := range n.Replicas(1) {
		replica.Set("slice.withhold", testnet.Fault{})
	}
	var out testnet.Output
	for out.Code == exitDone && source < 40 { // until one falls in shard 1
		source++
		out = n.startSpend(source, "bob").Wait()
	}
	expired := n.parse(exitExpired, out).is("outcome", "expired", "payload", nil, "round", nil).has("reason")

	for _, replica := range n.Replicas(1) {
		for name := range replica.Faults() {
			replica.Clear(name)
		}
	}
	n.client("lookup", "--state-id", expired.text("state_id")).is("outcome", "unspent")
	n.spend(exitDone, source, "carol").is("outcome", "certified", "payload", hash("carol"))
}
