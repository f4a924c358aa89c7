package e2e

import (
	"os"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/test/testnet"
)

func TestANetworkMadeWithNoFlagsOutlastsItsReplicas(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startWith(t, "--round", "250ms")
		n.Patience *= 4
		n.spend(exitDone, "voucher", "bob")
		n.destroy(0)
		n.change("recover", "--shard", "0")
		n.spend(exitConflict, "voucher", "eve")
	})
}

func TestACheckerIsNotRemovedWithWhatTheArchiveLacks(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t, "--checkers", "1")
		checker := n.named("checker-0-0")
		n.awaitArchive("copying", "current")
		n.must(os.Rename(n.place, n.place+".away"))
		n.spend(exitDone, "voucher", "bob")
		n.Await("the removal to be refused for the archive's sake", func() bool {
			out := n.Run("checker", "remove", "--dir", n.Folder(), "--node", checker.Name, "--timeout", "2s")
			if out.Code == exitDone {
				t.Fatal("it was removed")
			}
			return strings.Contains(out.Stderr, "that the archive lacks")
		})
		n.must(os.Rename(n.place+".away", n.place))
		n.awaitArchive("copying", "current")
		checker.MayDie()
		n.change("checker", "remove", "--node", checker.Name).is("removed", checker.Name)
	})
}

func TestSpendsAreRefusedAsFullOnlyOnceThreeSeatsHaveNoRoom(t *testing.T) {
	n := startArchived(t)
	seats := n.Nodes("certifier")[:3]
	for _, seat := range seats[:2] {
		seat.Set("disk.short", testnet.Fault{})
	}
	n.spend(exitDone, "with five seats", "bob")

	seats[2].Set("disk.short", testnet.Fault{})
	n.Await("the leader to refuse", func() bool { return n.Leader(0).Metric("keelstone_aggregator_refusing") == float64(wire.Full) })
	if reason := n.spend(exitRefused, "with four", "bob", "--new", "--timeout", "3s").text("reason"); !strings.HasPrefix(reason, "full:") {
		t.Errorf("it is refused as %q", reason)
	}

	seats[2].Clear("disk.short")
	for _, node := range n.Nodes("") {
		hasRoom := node != seats[0] && node != seats[1]
		n.Await(node.Name+" to be ready only if it has room", func() bool { return node.Ready() == hasRoom })
	}
	n.Await("the leader to take spends", func() bool { return n.Leader(0).Metric("keelstone_aggregator_refusing") == 0 })
	n.spend(exitDone, "with five again", "bob")
}
