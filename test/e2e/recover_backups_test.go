package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/test/testnet"
)

// No replica is left to show the certifiers the archive's rounds.
func TestANetworkComesBackFromItsArchiveAndOldBackupsOfItsCertifiers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		n.loseAllButBackups(func() {})
		command := n.Go("recover", "--dir", n.Folder(), "--shard", "all", "--json")
		n.Await("the command to ask for the operator's word", func() bool { return strings.Contains(command.Stderr.String(), "resume --last-state") })
		n.declareCopyLast()
		n.awaitComeback(command)
	})
}

// That word was that no round came after the backups, which the archive shows to be untrue. So it takes another.
func TestANetworkComesBackThoughTheWordCameBeforeRecover(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		n.loseAllButBackups(func() {})
		n.declareCopyLast()
		time.Sleep(10 * time.Second) // of simulated time
		n.Patience = 90 * time.Second
		recovery := []string{"recover", "--dir", n.Folder(), "--shard", "all", "--json"}
		command := n.Go(recovery...)
		n.Await("the command to say what to do", func() bool { return strings.Contains(command.Stderr.String(), "start them again") })
		n.ask(exitDone, "roster", "show", "--dir", n.Folder()).is("version", 1)
		command.Interrupt()
		testnet.Kill(n.Nodes("certifier")...)
		startAll(n.Nodes("certifier"))
		command = n.Go(recovery...)
		n.Await("the command to ask for the operator's word", func() bool { return strings.Contains(command.Stderr.String(), "resume --last-state") })
		n.declareCopyLast()
		n.awaitComeback(command)
	})
}

func TestANetworkComesBackFromBackupsOlderThanAReplacement(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		n.loseAllButBackups(func() {
			old := n.Nodes("certifier")[6]
			_, finish := n.replace(6)
			finish()
			old.Kill()
			n.Forget(old)
			n.must(os.RemoveAll(old.Dir))
		})
		command := n.Go("recover", "--dir", n.Folder(), "--shard", "all", "--json")
		n.Await("the command to ask for the operator's word", func() bool { return command.Done() || strings.Contains(command.Stderr.String(), "resume --last-state") })
		if !command.Done() {
			n.declareCopyLast()
		}
		n.awaitComeback(command)
	})
}

// loseAllButBackups backs the certifiers up, lets the network go on, and leaves only the archive and those backups, restored.
func (n *archived) loseAllButBackups(meanwhile func()) {
	n.spend(exitDone, "before", "bob")
	certifiers := n.Nodes("certifier")
	for _, node := range certifiers {
		n.MustRun("backup", node.Dir, "--out", n.Path(node.Name))
	}
	meanwhile()
	round := n.Leader(0).Round()
	n.Await("rounds that were not locked then", func() bool { return n.Leader(0).Round() > round+8 })
	n.spend(exitDone, "since", "bob")
	n.awaitArchive("current")
	testnet.Kill(n.Nodes("")...)
	n.destroy(0)
	n.must(os.RemoveAll(n.Nodes("gateway")[0].Data()))
	certifiers = slices.DeleteFunc(certifiers, func(node *testnet.Node) bool { return !slices.Contains(n.Nodes("certifier"), node) })
	for _, node := range certifiers {
		n.MustRun("restore", node.Dir, "--from", n.Path(node.Name), "--replace")
	}
	startAll(append(n.Nodes("gateway"), certifiers...))
}

func (n *archived) awaitComeback(command *testnet.Job) {
	defer func() { n.t.Log(command.Stderr.String()) }()
	n.Await("the command to end", func() bool {
		n.Adopt()
		for _, replica := range n.Replicas(0) {
			n.Run("resume", "--last-state", replica.Dir) // a new one may ask for it too
		}
		return command.Done()
	})
	n.parse(exitDone, command.Wait())
	n.spend(exitConflict, "since", "carol")
}
