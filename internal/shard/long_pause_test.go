package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// The four that are left lose their leases, and one that restarts cannot catch up. So none notes a mark.
func TestALeaderVouchesForRefusalsForAsLongAsThreeCertifiersAreDown(t *testing.T) {
	for name, restart := range map[string]bool{"the others run on": false, "a fourth restarts": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1)
			n.certify(1, 1)
			leader := n.leader(0)
			n.killThreeCertifiers()
			if restart {
				n.Node(roster.CertifierName(3)).Restart()
			}
			for range 4 {
				n.Run(15 * time.Second)
				if why := n.refusalBy(leader); why != wire.NoQuorum {
					t.Fatalf("after %v, the reason is %d", n.Elapsed(), why)
				}
			}
		})
	}
}
