package proof_test

import (
	"math/rand/v2"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// The edge cases of the signature rule are in test/vectors.
func TestNoAlteredSpendVerifies(t *testing.T) {
	network := chaintest.Hash("network")
	spend := proof.SignSpend(network, chaintest.Key("owner"), proof.Hash{1}, proof.Hash{2})
	must(t, spend.Verify(network))
	if proof.NewSpend(spend.Owner(), spend.Source(), spend.Payload(), spend.Signature()) != spend {
		t.Fatal("the fields do not make up the spend")
	}
	refused(t, "another network", spend.Verify(chaintest.Hash("other")))
	alterations(rand.New(rand.NewPCG(1, 5)), spend[:], func(altered []byte) {
		parsed, err := proof.ParseSpend(altered)
		if err == nil {
			err = parsed.Verify(network)
		}
		refused(t, "an altered spend", err)
	})
}
