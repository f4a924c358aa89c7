package e2e

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/test/known"
	"keelstone.example/keelstone/test/testnet"
)

func TestOpenARecoveredShardIsSoonReadyThoughThreeCertifiersSyncSlowly(t *testing.T) {
	known.Skip(t)
	n := startArchived(t)
	n.Patience = 280 * time.Second
	n.spend(exitDone, "before", "bob")
	n.awaitArchive("current")
	n.destroy(0)
	for _, certifier := range n.Nodes("certifier")[:3] {
		certifier.Set("disk.slow", testnet.Fault{Duration: "3s"})
	}
	command := n.Go("recover", "--dir", n.Folder(), "--shard", "0", "--json")
	defer func() { t.Log(command.Stderr.String()) }()
	n.Await("the restart", func() bool {
		n.Adopt()
		return strings.Contains(command.Stderr.String(), "the restart is certified")
	})
	n.Patience = time.Minute // twenty syncs
	n.Await("the new replicas to be ready", func() bool {
		n.Adopt()
		return command.Done()
	})
	n.parse(exitDone, command.Wait())
}
