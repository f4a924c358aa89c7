package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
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
			e.must(os.RemoveAll(n.Data()))
			e.must(os.Rename(copyOf(n), n.Data()))
			if unmarked {
				e.must(os.RemoveAll(filepath.Join(n.Data(), "stamp")))
			}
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
// others must copy from it with no operator, and lose no accepted spend.
func allButLeadersGoBack(e *episode) {
	goBack := e.snapshot()
	e.progress()
	e.progress()
	e.mayExpire(false, e.allShards()...)
	var leaders []*node
	for _, shard := range e.allShards() {
		leaders = append(leaders, e.Leader(shard))
	}
	_, noArchive := os.Stat(e.Path("archive"))
	if marked := goBack(leaders...); marked && noArchive == nil {
		e.resumeCopies(without(e.Replicas(0), leaders...))
	}
}

// resumeCopies is for a known miss: replicas on copied data go by no archive that is a folder, even beside a holder.
func (e *episode) resumeCopies(copies []*node) {
	for _, n := range e.Nodes("") {
		n.Start()
	}
	asking := false
	e.Await("the copies to go on, or to ask for the operator's word", func() bool {
		asking = !slices.ContainsFunc(copies, func(n *node) bool { return !e.doubtsArchive(n) })
		return asking || !slices.ContainsFunc(copies, func(n *node) bool { return !n.Ready() })
	})
	if !asking {
		e.logf("NOW PASSES: copies beside a holder and a folder archive need no operator")
		return
	}
	const miss = "copies beside a holder wait for the operator, as their archive is a folder"
	if e.strict {
		e.Fatalf(miss)
	}
	e.logf("EXPECTED TO FAIL: " + miss)
	resume := []string{"resume", "--last-state"}
	for _, n := range copies {
		resume = append(resume, n.Dir)
	}
	e.MustRun(resume...)
}

// doubtsArchive reports whether status says that a replica waits for the operator's word on the archive, and for no node.
func (e *episode) doubtsArchive(n *node) bool {
	return slices.ContainsFunc(strings.Split(e.Run("status", "--network", e.File()).Stdout, "\n"), func(line string) bool {
		return strings.Contains(line, n.Name+" ") && strings.Contains(line, "so it cannot go by the archive, which is a folder")
	})
}
