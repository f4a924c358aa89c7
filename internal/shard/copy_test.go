package shard

import (
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// countLeafSyncs counts the syncs of a disk's leaf store from now on.
func countLeafSyncs(files *disk.Mem) *int {
	syncs := new(int)
	files.SetHook(func(op disk.Op, name string) error {
		if op == disk.OpSync && strings.HasPrefix(name, ledger.Dir+"/") {
			*syncs++
		}
		return nil
	})
	return syncs
}

// fewSyncs is what a range of subtrees may cost: far less than one sync for each.
const fewSyncs = proof.Subtrees / 8

func TestASplitCopiesAndDropsItsSubtreesWithFewSyncs(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	bound := n.certify(80, 20)
	child := n.Node(n.startSplit()[0].Name)
	copying := countLeafSyncs(child.Disk)
	n.until("it has loaded", func() bool { return n.replica(child.Name).ledger.Loaded() })
	if t.Log("syncs to copy:", *copying); *copying > fewSyncs {
		t.Errorf("the copy took %d syncs", *copying)
	}
	n.until("the new shard is born", func() bool { return len(n.cut) == 2 })
	dropping := countLeafSyncs(n.Node(n.follower(0)).Disk)
	n.untilCededIsDropped()
	if t.Log("syncs to drop:", *dropping); *dropping > 3*fewSyncs { // rounds go on meanwhile
		t.Errorf("dropping the range took %d syncs", *dropping)
	}
	n.proves(child.Name, bound)
}

func TestACopyIsDurableBeforeItsTreeIsLoaded(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	n.certify(80, 20)
	child := n.Node(n.startSplit()[0].Name)
	n.until("it has loaded", func() bool { return n.replica(child.Name).ledger.Loaded() })
	l := n.replica(child.Name).ledger
	if stored, ok := l.StoredRound(l.Span()); !ok || stored == 0 || stored < l.Durable().Header.Round {
		t.Fatalf("it counts on round %d, and has synced %d (%v)", l.Durable().Header.Round, stored, ok)
	}
}
