package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/keelstone/test/testnet"
)

func TestAReplicaOrGatewayThatHasLostItsDataIsNotIntact(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := start(t, "--round", "250ms")
		for i := range 4 {
			n.spend(exitDone, i, "bob")
		}
		testnet.Kill(n.Nodes("")...)
		gateway := n.Nodes("gateway")[0].Dir
		for _, dir := range []string{n.Nodes("aggregator")[0].Dir, gateway} {
			n.ask(exitDone, "check", dir)
			if dir == gateway {
				n.must(os.WriteFile(filepath.Join(dir, "data", "newest"), []byte("no round"), 0o600))
				n.ask(exitError, "check", dir).is("intact", false)
			}
			n.must(os.RemoveAll(filepath.Join(dir, "data")))
			n.ask(exitError, "check", dir).is("intact", false)
		}
	})
}

func TestAWholeArchiveIsCurrentInAPause(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t, "--shards", "2")
		n.spend(exitDone, 0, "bob")
		n.awaitArchive("current")
		testnet.Kill(n.Nodes("certifier")[:3]...)
		n.Await("a pause", func() bool { return n.client("status").text("paused") == "true" })
		n.awaitArchive("current")
	})
}

func TestAnArchiveThatLacksTheLastRoundsBeforeAPauseIsNotCurrent(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		n.awaitArchive("current")
		n.must(os.Symlink("nowhere", filepath.Join(n.place, "spends"))) // so it can be read, but takes no spends
		n.spend(exitDone, 0, "bob")
		testnet.Kill(n.Nodes("certifier")[:3]...)
		n.Await("a pause", func() bool { return n.client("status").text("paused") == "true" })
		if archive := n.client("status").text("archive"); !strings.Contains(archive, "state:lagging") {
			t.Errorf("the archive is %s", archive)
		}
	})
}
