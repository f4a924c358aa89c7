package access

import (
	"net/netip"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/known"
)

func TestOpenALookupShowsNoOtherState(t *testing.T) {
	known.Skip(t)
	spent, madeUp := proof.Leaf{ID: proof.Hash{0: 7, 16: 1, 31: 2}, Round: 1}, proof.Hash{0: 7, 16: 99, 31: 2}
	stateProof := chaintest.NewTree(proof.Standard, []proof.Leaf{spent}).Prove(madeUp)
	c, _ := gateWith(t, Maker{}).Identify(mint("phone"), netip.Addr{})
	if ShowsLeaf(madeUp, stateProof) && c.Withhold(madeUp, stateProof) == nil {
		t.Error("a made-up ID showed a device another state's leaf")
	}
}
