package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/test/known"
	"keelstone.example/keelstone/test/testnet"
)

// No replica is left to show the certifiers the archive's rounds.
func TestANetworkComesBackFromItsArchiveAndOldBackupsOfItsCertifiers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		n.loseAllButBackups(func() {})
		command := n.recoverAll()
		n.declareCopyLast()
		n.awaitComeback(command)
		if _, since, _ := strings.Cut(command.Stderr.String(), "hear nothing of shard"); strings.Contains(since, "resume") {
			t.Error("it goes on asking for `resume`")
		}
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

// The archive leaves an idle round's roots out, and has no round 0 to take them from before round 16.
func TestANetworkWithNoSpendsComesBackFromItsArchive(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		n.backUpCertifiers()
		round := n.Leader(0).Round()
		n.Await("rounds that were not locked then", func() bool { return n.Leader(0).Round() > round+5 })
		n.restoreCertifiersAlone(n.Nodes("certifier"))
		n.parse(exitDone, n.resumeAndAwait(n.recoverAll()))
		n.spend(exitDone, "first", "bob")
	})
}

// The disks are lost after the archive has taken one half of a round, and before it has the other.
func TestOpenANetworkComesBackFromAnArchiveThatEndsWithinARound(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		n.loseAllButBackups(func() {})
		for _, folder := range []string{"leaves", "spends"} {
			names := n.objects(folder)
			n.must(os.Remove(filepath.Join(n.place, names[len(names)-1])))
		}
		out := n.resumeAndAwait(n.recoverAll())
		known.Check(t, out.Code == exitDone, "recover exited with %d: %s", out.Code, out.Stderr)
		if out.Code != exitDone && !strings.Contains(out.Stderr, "the network was not changed") {
			t.Errorf("it refused too late: %s", out.Stderr)
		}
	})
}

// To start the certifiers again, which other refusals advise, would only lead back here.
func TestRecoverSaysThatTheArchiveLacksACertificate(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		n.loseAllButBackups(func() {})
		leaves := n.objects("leaves")
		for _, name := range n.objects("rounds") {
			if filepath.Base(name) >= filepath.Base(leaves[len(leaves)-1]) { // each is named after its first round
				n.must(os.Remove(filepath.Join(n.place, name)))
			}
		}
		command := n.recoverAll()
		if before := command.Stderr.String(); !strings.Contains(before, "without its certificate") {
			t.Errorf("it asks for `resume` with no warning: %s", before)
		}
		if out := n.resumeAndAwait(command); out.Code != exitError || !strings.Contains(out.Stdout, "without its certificate") {
			t.Errorf("it exited with %d: %s", out.Code, out.Stdout)
		}
	})
}

// recoverAll starts the command, and returns once it asks for `resume`.
func (n *archived) recoverAll() *testnet.Job {
	command := n.Go("recover", "--dir", n.Folder(), "--shard", "all", "--json")
	n.Await("the command to ask for `resume`", func() bool { return strings.Contains(command.Stderr.String(), "resume --last-state") })
	return command
}

func (n *archived) resumeAndAwait(command *testnet.Job) testnet.Output {
	n.declareCopyLast()
	return n.awaitEnd(command)
}

func (n *archived) backUpCertifiers() {
	for _, node := range n.Nodes("certifier") {
		n.MustRun("backup", node.Dir, "--out", n.Path(node.Name))
	}
}

// loseAllButBackups backs the certifiers up, lets the network go on, and leaves only the archive and those backups, restored.
func (n *archived) loseAllButBackups(meanwhile func()) {
	n.spend(exitDone, "before", "bob")
	certifiers := n.Nodes("certifier")
	n.backUpCertifiers()
	meanwhile()
	round := n.Leader(0).Round()
	n.Await("rounds that were not locked then", func() bool { return n.Leader(0).Round() > round+8 })
	n.spend(exitDone, "since", "bob")
	n.restoreCertifiersAlone(certifiers)
}

// restoreCertifiersAlone destroys every node's data, and starts the gateway and those of these certifiers that still sit.
func (n *archived) restoreCertifiersAlone(certifiers []*testnet.Node) {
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
	n.parse(exitDone, n.awaitEnd(command))
	n.spend(exitConflict, "since", "carol")
}

func (n *archived) awaitEnd(command *testnet.Job) testnet.Output {
	defer func() { n.t.Log(command.Stderr.String()) }()
	n.Await("the command to end", func() bool {
		n.Adopt()
		for _, replica := range n.Replicas(0) {
			n.Run("resume", "--last-state", replica.Dir) // a new one may ask for it too
		}
		return command.Done()
	})
	return command.Wait()
}
