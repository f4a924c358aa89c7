package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/test/known"
	"keelstone.example/keelstone/test/testnet"
)

func startAll(nodes []*testnet.Node) {
	for _, node := range nodes {
		node.Start()
	}
}

// After a full stop, a silent replica of another shard may be the only node that is not on an old disk.
func TestShardZeroIsNotRecoveredPastASilentReplicaAfterAFullStop(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t, "--shards", "2")
		n.spend(exitDone, "before", "bob")
		n.awaitArchive("current")
		testnet.Kill(n.Nodes("")...)
		n.destroy(0)
		silent := n.Replicas(1)[2]
		startAll(slices.Concat(n.Nodes("certifier"), n.Nodes("gateway"), n.Replicas(1)[:2]))
		n.AwaitReady(n.Nodes("certifier")...)

		command := n.Go("recover", "--dir", n.Folder(), "--shard", "0")
		n.Await("the command to name it", func() bool {
			if strings.Contains(command.Stdout.String()+command.Stderr.String(), "published") {
				t.Fatal("it went on without that replica")
			}
			return strings.Contains(command.Stderr.String(), "--without "+silent.Name)
		})
		command.Interrupt()
		n.ask(exitDone, "roster", "show", "--dir", n.Folder()).is("version", 1)

		command = n.Go("recover", "--dir", n.Folder(), "--shard", "0", "--without", silent.Name, "--json")
		n.Await("the new replicas' folders", func() bool { return len(n.Adopt()) > 0 })
		silent.Start() // or else they may wait for it too, as at any start after a full stop
		n.Await("the command to end", func() bool {
			n.Adopt()
			return command.Done()
		})
		n.parse(exitDone, command.Wait())
		n.spend(exitConflict, "before", "carol")
	})
}

func TestNeitherARerunNorAStoppedArchiveLetsOldCertifiersGoOn(t *testing.T) {
	n := startArchived(t)
	n.spend(exitDone, "before", "bob")
	backup := n.backUp("backup")
	site := slices.Concat(n.Nodes("certifier"), n.Nodes("gateway"))
	testnet.Kill(n.Nodes("")...)
	for _, node := range site {
		n.must(os.CopyFS(n.Path(node.Name), os.DirFS(node.Data())))
	}
	startAll(n.Nodes(""))
	n.AwaitReady(n.Nodes("")...)
	round := n.Leader(0).Round()
	n.Await("rounds that were not locked then", func() bool { return n.Leader(0).Round() > round+8 })
	n.spend(exitDone, "since", "bob")
	n.awaitArchive("copying", "current")
	n.destroy(0)
	n.crashRecovery("published")

	testnet.Kill(site...)
	for _, node := range n.Nodes("certifier") {
		n.must(testnet.DisguiseAsSnapshot(n.Path(node.Name), node.Data()))
	}
	for _, node := range site {
		n.must(os.RemoveAll(node.Data()))
		n.must(os.Rename(n.Path(node.Name), node.Data()))
	}
	startAll(site)
	n.AwaitReady(n.Nodes("certifier")...)
	command := []string{"recover", "--dir", n.Folder(), "--shard", "0", "--timeout", n.Patience.String()}
	n.wantRefusal("the archive has round", command...)

	n.MustRun("archive", "stop", "--dir", n.Folder())
	command = append(command, "--backup", backup)
	n.must(os.Rename(n.place, n.place+".away"))
	n.wantRefusal("former archive may have later rounds", command...)
	n.must(os.Rename(n.place+".away", n.place))
	n.wantRefusal(n.place+" has round", command...)
}

func TestARerunThatIsRefusedAtOnceLetsASuspendedShardGoOn(t *testing.T) {
	n := startArchived(t)
	n.spend(exitDone, "before", "bob")
	testnet.Kill(n.Replicas(0)...)
	n.crashRecovery("suspended")
	n.must(os.Rename(n.place, n.place+".away"))
	startAll(n.Replicas(0))
	n.wantRefusal("cannot read the archive", "recover", "--dir", n.Folder(), "--shard", "0")
	n.ask(exitDone, "roster", "show", "--dir", n.Folder()).is("version", 2)
	n.AwaitReady(n.Replicas(0)...)
	n.spend(exitDone, "after", "bob")
}

func TestOpenAShardThatReturnsAfterAKilledRecoveryTakesSpends(t *testing.T) {
	known.Skip(t)
	n := startArchived(t)
	n.spend(exitDone, "before", "bob")
	testnet.Kill(n.Replicas(0)...)
	n.crashRecovery("suspended")
	startAll(n.Replicas(0))
	n.AwaitReady(n.Replicas(0)...)
	n.spend(exitDone, "after", "bob")
}

// The committee signs a round with spends, and nobody hears of it. With no archive, only the log has them.
func TestABackupsLogGivesTheLeavesOfALockedRound(t *testing.T) {
	n := startPatient(t, "--replicas", "1")
	n.Go("bench", "--network", n.File(), "--rate", "200", "--duration", "20m")
	n.spend(exitDone, "before", "bob")
	n.awaitLeaves()
	replica := n.Leader(0)
	replica.Set("sequencer.lose", testnet.Fault{})
	replica.AwaitFired("sequencer.lose")
	replica.Kill()
	n.MustRun("backup", replica.Dir, "--out", n.Path("backup"))
	n.destroy(0)
	n.change("recover", "--shard", "0", "--backup", n.Path("backup"))
	n.spend(exitConflict, "before", "carol")
}

// The copy may be an old one, and so may the archive in its folder, which is all that the command would go by.
func TestACopiedNetworkIsRecoveredOnlyOnTheOperatorsWord(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startWith(t, "--round", "250ms")
		n.Patience *= 4
		n.spend(exitDone, "before", "bob")
		testnet.Kill(n.Nodes("")...)
		n.must(os.Rename(n.Folder(), n.Path("original")))
		n.must(os.CopyFS(n.Folder(), os.DirFS(n.Path("original"))))
		startAll(n.Nodes(""))
		n.Await("the certifiers to have heard every node", func() bool {
			var status struct{ Nodes []struct{ Detail string } }
			_ = json.Unmarshal([]byte(n.Run("status", "--network", n.File(), "--json").Stdout), &status) // if not, no node says it
			return strings.Count(fmt.Sprint(status), "on intact data: it has 0. If") == len(n.Nodes("certifier"))
		})
		n.destroy(0)

		command := n.Go("recover", "--dir", n.Folder(), "--shard", "0", "--json")
		n.Await("the command to ask for the word", func() bool {
			if strings.Contains(command.Stdout.String()+command.Stderr.String(), "published") {
				t.Fatal("it went on with the copies")
			}
			return strings.Contains(command.Stderr.String(), "resume --last-state")
		})
		n.ask(exitDone, "roster", "show", "--dir", n.Folder()).is("version", 1)
		n.declareCopyLast()
		n.Await("the command to end", func() bool {
			n.Adopt()
			return command.Done()
		})
		n.parse(exitDone, command.Wait())
		n.spend(exitConflict, "before", "carol")
	})
}
