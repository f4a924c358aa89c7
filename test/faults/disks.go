package main

import (
	"bytes"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/test/testnet"
)

const (
	// freezeTime lets a paused process's last system calls end.
	freezeTime = 200 * time.Millisecond
	// watchTime is how long a node is watched for doing what it must not.
	watchTime = 4 * time.Second
)

func init() {
	for age, old := range map[string]bool{"old": true, "empty": false} {
		forEach(age+"-disk", storers, func(e *episode, nodes []*node) {
			rollBack := e.backUp(old, nodes...)
			e.progress()
			rollBack()
		})
		scenarios[age+"-disk-other-holder-away"] = func(e *episode) { e.rollBackWhileOtherHolderIsAway(old) }
	}
	forEach("flip-bits", storers, func(e *episode, nodes []*node) {
		if e.coin() {
			testnet.Kill(nodes...)
		}
		for _, n := range nodes {
			e.flipBits(n)
		}
		e.progress()
		testnet.Kill(nodes...)
	})
	forEach("full-disk", storers, func(e *episode, nodes []*node) {
		set(nodes, "disk.full", fault{})
		time.Sleep(noticeTime)
		e.progress()
	})
	forEach("slow-disk", storers, func(e *episode, nodes []*node) {
		set(nodes, "disk.slow", fault{Duration: "3s"})
		e.progress()
	})
	// A node that cannot sync must stop, and not act as if it had.
	forEach("failed-sync", storers, func(e *episode, nodes []*node) { e.loseWrites(nodes, "disk.sync-fails", fault{Times: 1}) })
	forEach("power-loss", storers, func(e *episode, nodes []*node) { e.loseWrites(nodes, "disk.power-loss", fault{}) })
	maps.Copy(scenarios, map[string]scenario{
		"power-loss-all":        powerLossEverywhere,
		"full-disk-shard":       fullShard,
		"short-disk-shard":      shortShard,
		"empty-disk-not-ready":  emptyReplicaIsNotReady,
		"old-disk-beside-liars": oldCertifierBesideLiars,
	})
}

// backUp copies the nodes' disks as they are now or, unless old, notes them as
// empty. The function that it returns kills the nodes and puts those disks back.
func (e *episode) backUp(old bool, nodes ...*node) (rollBack func()) {
	backup := func(n *node) string { return e.Path(n.Name + ".backup") }
	for _, n := range nodes {
		e.must(os.Mkdir(backup(n), 0o700))
		if old {
			n.Pause()
			time.Sleep(freezeTime)
			e.must(os.CopyFS(backup(n), os.DirFS(n.Data())))
			n.Resume()
		}
	}
	return func() {
		e.logf("rolling back %s", names(nodes))
		testnet.Kill(nodes...)
		for _, n := range nodes {
			e.must(os.RemoveAll(n.Data()))
			e.must(os.Rename(backup(n), n.Data()))
		}
	}
}

// rollBackWhileOtherHolderIsAway leaves only the leader with some accepted
// spends, and takes it away. The rest are a majority, and must not carry on without them.
func (e *episode) rollBackWhileOtherHolderIsAway(old bool) {
	shard := e.anyShard()
	e.mayExpire(false, shard)
	behind := e.pick(e.minority(shard), e.followers(shard))
	holders := without(e.Replicas(shard), behind...)
	e.logf("%s fall behind %s", names(behind), names(holders))
	stoppages["cut"](behind)
	away := e.pick(1, holders)
	rollBack := e.backUp(old, without(holders, away...)...)
	e.progress()

	stoppages[[]string{"kill", "pause", "cut"}[e.rng.IntN(3)]](away)
	rollBack()
	rest := without(e.Replicas(shard), away...)
	for _, n := range rest {
		n.Start()
		n.Clear("link.out")
		n.Clear("link.in")
	}
	e.throughout(watchTime, "no replica leads without the accepted spends", func() bool { return !slices.ContainsFunc(rest, (*node).Leads) })
}

// emptyReplicaIsNotReady lets a wiped replica hear the committee, but not its peers.
func emptyReplicaIsNotReady(e *episode) {
	shard := e.anyShard()
	wiped := e.pick(1, e.Replicas(shard))
	e.backUp(false, wiped...)()
	separate(without(e.Replicas(shard), wiped...), wiped)
	wiped[0].Start()
	e.progress()
	e.throughout(watchTime, "a replica is not ready before it is rebuilt", func() bool { return !wiped[0].Ready() })
}

// oldCertifierBesideLiars is a third fault in the committee, which an honest sequencer makes up for.
func oldCertifierBesideLiars(e *episode) {
	three := e.pick(3, e.Nodes("certifier"))
	rollBack := e.backUp(true, three[0])
	set(three[1:], "certifier.sign-anything", fault{})
	e.progress()
	rollBack()
	three[0].Start()
	e.Leader(0).Kill()
	e.progress()
}

// flipBits damages a few of a node's files, in places that hold data.
func (e *episode) flipBits(n *node) {
	var files []string
	e.must(fs.WalkDir(os.DirFS(n.Data()), ".", func(path string, entry fs.DirEntry, _ error) error {
		if entry != nil && entry.Type().IsRegular() {
			files = append(files, path)
		}
		return nil
	}))
	for flips := 1 + e.rng.IntN(6); flips > 0; {
		name := files[e.rng.IntN(len(files))]
		if at, ok := e.flipBit(filepath.Join(n.Data(), name)); ok {
			e.logf("flipped a bit of %s's %s at %d", n.Name, name, at)
			flips--
		}
	}
}

// flipBit reports false if it hit on nothing but zeros, or the file is gone.
func (e *episode) flipBit(path string) (at int64, ok bool) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return 0, false
	}
	defer f.Close()
	info, err := f.Stat()
	e.must(err)
	var word, zeros [8]byte
	for range 1000 {
		at = e.rng.Int64N(info.Size() + 1)
		if _, err := f.ReadAt(word[:], at); err == nil && !bytes.Equal(word[:], zeros[:]) {
			_, err = f.WriteAt([]byte{word[0] ^ 1<<e.rng.IntN(8)}, at)
			e.must(err)
			return at, true
		}
	}
	return 0, false
}

// shortShard leaves shard 0 only its reserve. It must refuse spends, and go on with rounds and proofs.
func shortShard(e *episode) {
	set(e.Replicas(0), "disk.short", fault{})
	time.Sleep(noticeTime)
	round := e.round()
	e.probes.refused(client.Full)
	e.probes.lookUp()
	e.Await("rounds to go on", func() bool { return e.round() > round })
}

// fullShard takes the reserve too, so that shard 0 cannot store a round. It must refuse spends.
func fullShard(e *episode) {
	e.mayExpire(false, 0)
	set(e.Replicas(0), "disk.full", fault{})
	time.Sleep(noticeTime)
	e.probes.refused(client.Full, client.NoQuorum)
}

// loseWrites ends nodes by a control that also undoes their unsynced writes.
func (e *episode) loseWrites(nodes []*node, control string, f fault) {
	set(nodes, "disk.volatile", fault{})
	time.Sleep(time.Second)
	e.linger(2 * time.Second)
	e.dieAt(nodes, control, f)
}

// powerLossEverywhere has every node die at its next use of its disk. A
// certifier that has none once the others are gone is simply killed.
func powerLossEverywhere(e *episode) {
	e.mayExpire(false, e.allShards()...)
	nodes := slices.Concat(e.Nodes("aggregator"), e.Nodes("certifier"), e.Nodes("checker"))
	set(nodes, "disk.volatile", fault{})
	time.Sleep(time.Second)
	e.linger(2 * time.Second)
	set(nodes, "disk.slow", fault{Duration: "300ms"}) // so that all are caught inside a sync
	for _, n := range e.pick(len(nodes), nodes) {
		n.MayDie()
		n.Set("disk.power-loss", fault{})
	}
	time.Sleep(time.Second)
	for _, n := range e.Nodes("aggregator") {
		n.AwaitExit()
	}
	testnet.Kill(e.Nodes("")...)
}
