package shard

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/roster"
)

// With three seats cut from it a shard is down, and stopping another seat does it no more harm.
func TestSeatsThatAreCutFromAShardAreUnreadyOnlyWhileItCanServe(t *testing.T) {
	t.Parallel()
	for cut, ready := range map[int]bool{2: false, 3: true, roster.Seats: true} {
		t.Run(fmt.Sprint(cut), func(t *testing.T) {
			n := newNetwork(t, 3)
			for seat := range cut {
				for _, replica := range n.Roster.Replicas(2) {
					n.Cut(replica.Name, roster.CertifierName(seat))
					n.Cut(roster.CertifierName(seat), replica.Name)
				}
			}
			n.Run(15 * time.Second)
			for seat := range roster.Seats {
				status := n.Node(roster.CertifierName(seat)).Handler.(*certifier.Certifier).Status()
				if want := ready || seat >= cut; status.Ready != want || (status.Held == "") != want {
					t.Errorf("seat %d says ready: %t, and %q", seat, status.Ready, status.Held)
				}
			}
		})
	}
}
