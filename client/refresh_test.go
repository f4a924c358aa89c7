package client_test

import (
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/bubble"
)

func TestOneGatewayCannotKeepARefreshAtFiveVotes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		old, _, err := w.client.Prove(t.Context(), []proof.Hash{w.bind(w.Spend("voucher", "bob"))}, 0)
		w.must(err)
		for _, honest := range []string{"gateway-0", "gateway-1"} { // so the client starts at the other at least once
			w.Certify()
			w.Arrive("aggregator-0-0", honest, &wire.LateVotes{Checkpoint: w.Chain.Keys.Sign(w.Chain.Latest().Header, everySeat...)})
			time.Sleep(10 * time.Millisecond)
			bundle, err := w.client.RefreshBundle(t.Context(), old)
			w.must(err)
			if len(bundle.Checkpoint.Votes) != 7 {
				t.Errorf("it has %d votes, though %s has seven", len(bundle.Checkpoint.Votes), honest)
			}
		}
	})
}
