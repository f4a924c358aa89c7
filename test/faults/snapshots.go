package main

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"keelstone.example/keelstone/test/testnet"
)

// snapshotWatch outlasts the wait of a starting node for peers that do not answer.
const snapshotWatch = 12 * time.Second

func init() {
	scenarios["old-disk-all"] = allGoBack
	scenarios["old-disk-all-but-leaders"] = allButLeadersGoBack
}

// snapshot copies the disks of all nodes under load. The function that it returns stops the
// network, and puts them back, but for the holders'. In half the runs they bear no sign of
// being copies, like snapshots of whole disks.
func (e *episode) snapshot() (goBack func(holders ...*node) (marked bool)) {
	storing := slices.Concat(e.Nodes("aggregator"), e.Nodes("certifier"), e.Nodes("gateway"))
	copyOf := func(n *node) string { return filepath.Join(e.Path("snapshot"), n.Name) }
	stoppages["pause"](storing)
	time.Sleep(freezeTime)
	for _, n := range storing {
		e.must(os.CopyFS(copyOf(n), os.DirFS(n.Data())))
	}
	for _, n := range storing {
		n.Resume()
	}
	return func(holders ...*node) bool {
		testnet.Kill(e.Nodes("")...)
		unmarked := e.coin()
		e.logf("all go back, but for [%s]; unmarked: %v", names(holders), unmarked)
		for _, n := range without(storing, holders...) {
			if unmarked && slices.Contains(e.Nodes("certifier"), n) {
				e.must(testnet.DisguiseAsSnapshot(copyOf(n), n.Data()))
			}
			e.must(os.RemoveAll(n.Data()))
			e.must(os.Rename(copyOf(n), n.Data()))
		}
		e.must(os.RemoveAll(e.Path("snapshot")))
		return !unmarked
	}
}

// allGoBack leaves only the archive with the later rounds. The network must certify none of
// them again, and lose none when it is recovered. The rounds stop first, since the
// seats' copies of the last one go back with their disks.
func allGoBack(e *episode) {
	e.startArchive()
	goBack := e.snapshot()
	e.progress()
	e.progress()
	testnet.Kill(e.Nodes("certifier")...)
	var last status
	e.Await("the archive to have every round", func() bool {
		last = e.status()
		return last.Paused && last.Archive.Round == last.Round
	})
	e.loseLogs(e.allShards())
	goBack()
	for _, n := range e.Nodes("") {
		n.Start()
	}
	e.throughout(snapshotWatch, "no later round is certified", func() bool { return e.round() <= last.Round })
	testnet.Kill(e.Nodes("aggregator")...)
	e.recoverShards(e.allShards(), func() {
		// Certifiers that know their data for a copy cannot know that the archive is not one too. Others are not waiting for this.
		resume := []string{"resume", "--last-state"}
		for _, n := range e.Nodes("certifier") {
			resume = append(resume, n.Dir)
		}
		e.MustRun(resume...)
	})
}

// allButLeadersGoBack leaves one replica of each shard with its newest disk. The
// others must copy from it, and lose no accepted spend. That takes no operator, unless the certifiers know
// their data for a copy: nothing shows them that those replicas ran until the end.
func allButLeadersGoBack(e *episode) {
	goBack := e.snapshot()
	e.progress()
	e.progress()
	e.mayExpire(false, e.allShards()...)
	var leaders []*node
	for _, shard := range e.allShards() {
		leaders = append(leaders, e.Leader(shard))
	}
	if marked := goBack(leaders...); !marked {
		return
	}
	for _, n := range e.Nodes("") {
		n.Start()
	}
	certifiers := e.Nodes("certifier")
	e.Await("the copies to ask for the operator's word", func() bool { return e.allSay(certifiers, "on intact data: it has 0. If") })
	e.throughout(watchTime, "no copied certifier goes on unasked", func() bool { return !slices.ContainsFunc(certifiers, (*node).Ready) })
	for _, n := range e.pick(5, certifiers) {
		e.MustRun("resume", "--last-state", n.Dir)
	}
}
