package sim

import (
	"testing"

	"keelstone.example/keelstone/test/known"
)

// These seats ask no archive, as if the network had none. See journal/bugs/given-up-replicas-certify-a-rival.md.
func TestOpenThreeRestoredSeatsDoNotReviveReplacedReplicas(t *testing.T) {
	known.Skip(t)
	pass(t, forgottenRecoveries+1)
}
