package shard

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/store/outline"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// outlined returns a follower that keeps an outline, and is down after a power loss.
func outlined(t *testing.T) (n *network, node *simloop.Node, bound []*request) {
	n = newNetwork(t, 1)
	n.minOutline = 1
	node = n.Node(n.follower(0))
	node.Kill()
	node.Restart()
	bound = n.certify(30, 60)
	node.Crash()
	return n, node, bound
}

// readsOfLeaves counts, from now on, a node's reads of its leaves' file.
func readsOfLeaves(node *simloop.Node) *atomic.Int64 {
	reads := new(atomic.Int64)
	node.Disk.SetHook(func(op disk.Op, name string) error {
		if op == disk.OpRead && strings.HasPrefix(name, ledger.Dir) {
			reads.Add(1)
		}
		return nil
	})
	return reads
}

func TestARestartReadsItsLeavesOnlyOnceItIsLoaded(t *testing.T) {
	n, node, bound := outlined(t)
	load := func(files *disk.Mem) int64 {
		node.Kill()
		node.Disk = files
		reads := readsOfLeaves(node)
		node.Restart()
		n.until("the tree is loaded", func() bool { return n.replica(node.Name).ledger.Loaded() })
		return reads.Load()
	}
	with, without := node.Disk.Clone(), node.Disk.Clone()
	for _, name := range without.Files() {
		if strings.HasPrefix(name, outline.Dir) && without.Remove(name) != nil {
			t.Fatal("cannot remove ", name)
		}
	}
	slow, quick := load(without), load(with)
	if slow-quick < 100 { // a read for most subtrees; both read the store's journal
		t.Errorf("a start made %d reads with an outline, and %d without", quick, slow)
	}
	n.proves(node.Name, append(bound, n.certify(3, 40)...))
}

func TestWrongLeavesBehindAnOutlineAreFoundUnasked(t *testing.T) {
	n, node, bound := outlined(t)
	node.Restart()
	n.proves(node.Name, bound[:1])
	n.Run(20 * time.Second) // so that nothing is left to replay
	node.Kill()
	spoilALeaf(t, node.Disk)
	node.Restart()
	n.until("the tree is loaded", func() bool { return n.replica(node.Name).ledger.Loaded() })
	first := n.replica(node.Name).ledger
	n.until("the damage is found", first.Retired)
	n.proves(node.Name, bound)
}

func TestCopiedLeavesAreCheckedBeforeTheTreeIsLoaded(t *testing.T) {
	t.Parallel()
	n, node, bound := outlined(t)
	node.Restart()
	n.proves(node.Name, bound[:1])
	n.Run(20 * time.Second) // so that the outline has the newest roots
	lied := false
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.Leaves); ok && len(m.Data) > 0 && !lied {
			wrong := p.Clone().(*wire.Leaves)
			wrong.Data[proof.HashSize]++
			p.Message, lied = wrong, true
		}
	}
	r := n.replica(node.Name)
	r.ledger.NoteDamage(&tree.DamageError{Subtree: bound[0].id[0]})
	n.until("it has a tree again", func() bool { return lied && r.ledger.Loaded() })
	loaded := r.ledger
	n.Run(20 * time.Second)
	if loaded.Retired() {
		t.Fatal("a tree was loaded over wrong leaves")
	}
	n.proves(node.Name, bound)
}

func TestARepairReadsEveryLeafOnlyIfTheSameSubtreeFailsAgain(t *testing.T) {
	n, node, bound := outlined(t)
	node.Restart()
	repair := func() int64 {
		n.proves(node.Name, bound[:1])
		n.Run(20 * time.Second) // so that the outline has the newest roots
		r, reads := n.replica(node.Name), readsOfLeaves(node)
		r.ledger.NoteDamage(&tree.DamageError{Subtree: bound[0].id[0]})
		n.until("it has a tree again", func() bool { return r.ledger.Loaded() })
		return reads.Load()
	}
	if first, second := repair(), repair(); second-first < 100 { // a read for most subtrees
		t.Errorf("the first repair made %d reads, and the second %d", first, second)
	}
	n.proves(node.Name, bound)
}

// spoilALeaf changes a payload in the store, whose checksums all stay right.
func spoilALeaf(t *testing.T, data disk.FS) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	files, err := disk.Sub(data, ledger.Dir)
	must(err)
	store, err := leafstore.Open(files, leafstore.Tiny)
	must(err)
	round, _ := store.Round(0)
	leaves, _, err := store.ScanFrom(proof.Hash{}, 0, round, 1000)
	must(err)
	leaves[0].Payload[0]++
	must(store.Drop(0))
	must(store.FillFrom(0, 0, round, func(_ uint8, visit func([]proof.Leaf) error) error { return visit(leaves) }))
	must(store.Close())
}
