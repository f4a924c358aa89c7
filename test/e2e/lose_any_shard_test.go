package e2e

import (
	"strconv"
	"testing"
	"time"
)

func TestAnyOneOfThreeShardsIsDestroyedAndRecoveredWhileTheOthersCertify(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t, "--shards", "3", "--replicas", "1")
		for shard := range 3 {
			name := strconv.Itoa(shard)
			n.spend(exitDone, name, "bob")
			n.awaitArchive("current")
			t.Logf("destroying shard %d, while %s is the sequencer", shard, n.Sequencer().Name)
			n.destroy(shard)
			before := n.client("status").number("round")
			time.Sleep(2 * time.Second)
			if now := n.client("status").number("round"); now <= before+1 {
				t.Fatalf("2 s after shard %d was destroyed, the rounds have gone from %d to %d", shard, before, now)
			}
			n.change("recover", "--shard", name)
			n.AwaitReady(n.Nodes("")...)
		}
		for shard := range 3 {
			n.spend(exitConflict, strconv.Itoa(shard), "carol").is("payload", hash("bob"))
		}
		n.mirror()
	})
}

// The recovery has to sequence, and the third shard's replica keeps its record.
func TestTwoOfThreeShardsAreRecoveredTogether(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t, "--shards", "3", "--replicas", "1")
		n.spend(exitDone, "voucher", "bob")
		n.awaitArchive("current")
		n.destroy(0)
		n.destroy(1)
		n.change("recover", "--shard", "0,1")
		n.AwaitReady(n.Nodes("")...)
		n.spend(exitConflict, "voucher", "carol").is("payload", hash("bob"))
	})
}
