package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// The four that are left lose their leases, and then note no mark.
func TestALeaderVouchesForRefusalsForAsLongAsThreeCertifiersAreDown(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(1, 1)
	leader := n.leader(0)
	n.killThreeCertifiers()
	for range 4 {
		n.Run(15 * time.Second)
		if why := n.refusalBy(leader); why != wire.NoQuorum {
			t.Fatalf("after %v, the reason is %d", n.Elapsed(), why)
		}
	}
}
