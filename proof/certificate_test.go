package proof_test

import (
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func TestUnusableKeysGetNoSeatButMayLeaveOneAtATime(t *testing.T) {
	sound := chaintest.NewKeys("seating").Committee()
	oneBad := sound
	oneBad[5] = proof.PublicKey{1} // of small order
	twoBad := oneBad
	twoBad[6] = proof.PublicKey{2} // not on the curve

	refused(t, "a new network", oneBad.CheckSeating(proof.Committee{}))
	refused(t, "a newcomer", twoBad.CheckSeating(oneBad))
	must(t, twoBad.Check())
	must(t, oneBad.CheckSeating(twoBad))
	must(t, sound.CheckSeating(oneBad))
}
