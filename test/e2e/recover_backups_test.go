package e2e

import (
	"os"
	"strings"
	"testing"

	"keelstone.example/keelstone/test/testnet"
)

// No replica is left to show the certifiers the archive's rounds.
func TestANetworkComesBackFromItsArchiveAndOldBackupsOfItsCertifiers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		n.spend(exitDone, "before", "bob")
		certifiers := n.Nodes("certifier")
		for _, node := range certifiers {
			n.MustRun("backup", node.Dir, "--out", n.Path(node.Name))
		}
		round := n.Leader(0).Round()
		n.Await("rounds that were not locked then", func() bool { return n.Leader(0).Round() > round+8 })
		n.spend(exitDone, "since", "bob")
		n.awaitArchive("current")
		testnet.Kill(n.Nodes("")...)
		n.destroy(0)
		n.must(os.RemoveAll(n.Nodes("gateway")[0].Data()))
		for _, node := range certifiers {
			n.MustRun("restore", node.Dir, "--from", n.Path(node.Name), "--replace")
		}
		startAll(append(n.Nodes("gateway"), certifiers...))

		command := n.Go("recover", "--dir", n.Folder(), "--shard", "all", "--json")
		n.Await("the command to ask for the operator's word", func() bool { return strings.Contains(command.Stderr.String(), "resume --last-state") })
		n.declareCopyLast()
		n.Await("the command to end", func() bool {
			n.Adopt()
			for _, replica := range n.Replicas(0) {
				n.Run("resume", "--last-state", replica.Dir) // a new one may ask for it too
			}
			return command.Done()
		})
		n.parse(exitDone, command.Wait())
		n.spend(exitConflict, "since", "carol")
	})
}
