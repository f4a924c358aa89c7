package e2e

import (
	"fmt"
	"os"
	"path/filepath"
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

// The disks are lost after the archive has taken a round's certificate, and before it has its leaves.
func TestANetworkComesBackFromAnArchiveThatEndsWithinARound(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		n.loseAllButBackups(func() {})
		for _, folder := range []string{"leaves", "spends"} {
			n.removeFrom(folder, n.lastSpends())
		}
		whole := n.refusedUpTo("without all its leaves")
		if out := n.Run("recover", "--dir", n.Folder(), "--shard", "all", "--give-up-after", fmt.Sprint(whole-1)); out.Code != exitError {
			t.Errorf("it gives up a whole round: %s", out.Stdout)
		}
		n.giveUpAfter(whole).is("certified_again", 0)
		n.spend(exitConflict, "before", "carol")
		n.spend(exitDone, "since", "carol")
		n.mirror()
	})
}

// To start the certifiers again, which other refusals advise, would only lead back to the refusal.
func TestTheSpendsOfARoundWithNoCertificateAreSentAgain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		n.loseAllButBackups(func() {})
		n.removeFrom("rounds", n.lastSpends())
		n.giveUpAfter(n.refusedUpTo("without its certificate")).is("certified_again", 1)
		n.spend(exitConflict, "before", "carol")
		n.spend(exitConflict, "since", "carol")
		n.mirror()
	})
}

// lastSpends returns the first round of the last run that has leaves, as it is written in names.
func (n *archived) lastSpends() string {
	names := n.objects("spends")
	first, _, _ := strings.Cut(filepath.Base(names[len(names)-1]), "-")
	return first
}

// removeFrom removes the objects from a round on. Each is named after its first.
func (n *archived) removeFrom(folder, round string) {
	for _, name := range n.objects(folder) {
		if filepath.Base(name) >= round {
			n.must(os.Remove(filepath.Join(n.place, name)))
		}
	}
}

// refusedUpTo requires a warning and then a refusal, and returns the last whole round that this names.
func (n *archived) refusedUpTo(lack string) (whole int) {
	command := n.recoverAll()
	if before := command.Stderr.String(); !strings.Contains(before, lack) {
		n.t.Errorf("it asks for `resume` with no warning: %s", before)
	}
	out := n.resumeAndAwait(command)
	_, advice, _ := strings.Cut(out.Stdout, "--give-up-after ")
	_, err := fmt.Sscanf(advice, "%d", &whole)
	if out.Code != exitError || err != nil || !strings.Contains(out.Stdout, lack) || !strings.Contains(out.Stdout, "the network was not changed") {
		n.t.Fatalf("it exited with %d: %s", out.Code, out.Stdout)
	}
	return whole
}

// giveUpAfter is interrupted at each step first. It requires that the old archive stays as it is, and goes on with the new one.
func (n *archived) giveUpAfter(whole int) answer {
	evidence := func() []string { return slices.Concat(n.objects("rounds"), n.objects("leaves"), n.objects("spends")) }
	before := evidence()
	recovery := []string{"recover", "--dir", n.Folder(), "--shard", "all", "--give-up-after", fmt.Sprint(whole), "--json"}
	for _, step := range []string{"GIVING UP", "give the roots", "published roster", "the restart is certified"} {
		command := n.Go(recovery...)
		n.Await("the command to say "+step, func() bool { return command.Done() || strings.Contains(command.Stderr.String(), step) })
		command.Interrupt()
	}
	givenUp := answer{n.t, n.parse(exitDone, n.awaitEnd(n.Go(recovery...))).keys["given_up"].(map[string]any)}
	if !slices.Equal(before, evidence()) {
		n.t.Error("the old archive has changed")
	}
	n.place = givenUp.is("after_round", whole, "old_archive", n.place).text("new_archive")
	return givenUp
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
