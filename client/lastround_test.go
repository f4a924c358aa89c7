package client_test

import (
	"testing"
	"time"

	"keelstone.example/keelstone/test/bubble"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func TestAnExpiredSpendIsDeadOnlyOnceItsLastRoundHasPassed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		spend := chaintest.Sign(w.Public().ID, chaintest.P256Key("phone"), proof.Hash{1}, proof.Hash{2}, 13)
		stream, results := w.openStream(client.StreamOptions{})
		pass := func(rounds int) {
			for range rounds {
				time.Sleep(time.Second)
				w.Certify()
			}
			time.Sleep(100 * time.Millisecond)
		}
		w.Do(func() { w.Shards[0].Stalled, w.Shards[1].Stalled = true, true })
		if err := stream.SpendSigned(0, &spend); err != nil {
			t.Fatal(err)
		}
		pass(10)
		if r := <-results; r.Outcome != client.Expired || r.AsOfRound != 11 || r.Dead {
			t.Fatalf("at its deadline: %+v", r)
		}
		if r, _ := w.client.SpendSigned(t.Context(), spend); r.Outcome != client.Refused || r.Refusal != client.TooLate {
			t.Fatalf("two rounds before its last: %+v", r)
		}
		pass(2)
		r, _ := w.client.SpendSigned(t.Context(), spend)
		if r.Outcome != client.Expired || !r.Dead {
			t.Fatalf("in its last round: %+v", r)
		}
		found, err := proof.NewVerifier(w.Public()).VerifyFile(w.client.Verifier().SpendFile(*r.Checkpoint, r.Proof, spend), proof.Freshness{})
		if err != nil || !found.Dead() {
			t.Fatalf("offline: %+v, %v", found, err)
		}
	})
}
