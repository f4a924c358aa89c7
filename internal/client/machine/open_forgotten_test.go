package machine

import (
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/test/known"
)

func TestOpenASpendThatWasCertifiedLongAgoIsNotCalledRefused(t *testing.T) {
	var sent Sent
	for i := range 3 * sentParts * keptInPart {
		ask := &Ask{ID: chaintest.Hash(i)}
		sent.begin(ask)
		sent.end(ask, legacy{boundTo: &ask.Payload})
	}
	first := &Ask{ID: chaintest.Hash(0)}
	sent.begin(first)
	known.Check(t, sent.end(first, legacy{refused: true}), "a spend that this client got certified is called refused")
}
