package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/test/testnet"
)

// crashRecovery runs `recover` of shard 0 until it dies at a step.
func (n *network) crashRecovery(step string) {
	n.t.Helper()
	crashing := n.Program
	crashing.Env = append(slices.Clone(n.Env), "KEELSTONE_CRASH_AT="+step)
	out := crashing.Run("recover", "--dir", n.Folder(), "--shard", "0", "--timeout", n.Patience.String())
	if out.Code != 137 {
		n.t.Fatalf("it did not reach the step %q, and exited with %d: %s", step, out.Code, out.Stderr)
	}
}

func (n *network) wantRefusal(why string, args ...string) {
	n.t.Helper()
	if refusal := n.ask(exitError, args...).text("error"); !strings.Contains(refusal, why) {
		n.t.Fatalf("%q does not say %q", refusal, why)
	}
}

func TestAShardThatComesBackAfterARecoveryWasKilledIsLeftAlone(t *testing.T) {
	for name, c := range map[string]struct {
		step string
		next []string // a command that comes between
	}{
		"with its roster stored":   {step: "committed"},
		"with the shard given up":  {step: "suspended"},
		"before some other change": {step: "committed", next: []string{"gateway", "add"}},
		"before a rotation":        {step: "committed", next: []string{"operator", "rotate"}},
	} {
		t.Run(name, func(t *testing.T) {
			n := startArchived(t)
			n.spend(exitDone, "before", "bob")
			replicas := n.Replicas(0)
			testnet.Kill(replicas...)
			n.crashRecovery(c.step)
			for _, replica := range replicas {
				replica.Start()
			}
			if c.step == "committed" {
				n.AwaitReady(replicas...)
			} else {
				n.Await("its leader's marks", func() bool {
					return slices.ContainsFunc(n.Nodes("certifier"), func(c *testnet.Node) bool {
						log, _ := os.ReadFile(filepath.Join(c.Dir, "log"))
						return strings.Contains(string(log), "a shard is back")
					})
				})
			}
			if c.next != nil {
				n.change(c.next...)
			}
			n.wantRefusal("not lost", "recover", "--dir", n.Folder(), "--shard", "0")
			n.AwaitReady(replicas...)
			n.spend(exitDone, "after", "bob")
			if retired, _ := filepath.Glob(filepath.Join(n.Folder(), "retired", "*")); len(retired) > 0 {
				t.Errorf("it has shut out %v", retired)
			}
		})
	}
}

// The archive may have later rounds than the certifiers and the backup.
func TestNoBackupStandsInForAnArchiveThatCannotBeRead(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		n.spend(exitDone, "before", "bob")
		backup := n.backUp("backup")
		n.destroy(0)
		n.must(os.Rename(n.place, n.place+".away"))
		n.wantRefusal("cannot read the archive", "recover", "--dir", n.Folder(), "--shard", "0", "--backup", backup)
		n.ask(exitDone, "roster", "show", "--dir", n.Folder()).is("version", 1)
	})
}

// With no archive, the backup is all there is.
func TestTheBackupOfAKilledReplicaGivesWhatOnlyItsLogHas(t *testing.T) {
	n := startPatient(t, "--archive", "none")
	for i := range 3 {
		n.spend(exitDone, i, "bob")
	}
	leader := n.Leader(0)
	testnet.Kill(n.Replicas(0)...)
	n.MustRun("backup", leader.Dir, "--out", n.Path("backup"))
	n.destroy(0)
	n.change("recover", "--shard", "0", "--backup", n.Path("backup"))
	for i := range 3 {
		n.spend(exitConflict, i, "carol").is("payload", hash("bob"))
	}
}

// The replica has stored a round that the certifiers have only locked, so they must take it from the backup.
func TestABackupMayBeARoundAheadOfTheCertifiers(t *testing.T) {
	n := start(t, "--archive", "none", "--replicas", "1", "--round", "500ms")
	n.Patience *= 4
	replica := n.Leader(0)
	n.spend(exitDone, "before", "bob")
	testnet.Kill(n.Nodes("gateway")...) // which would remember that round
	replica.MayDie()
	replica.Set("kill.before-commit", testnet.Fault{})
	replica.AwaitExit()
	testnet.Kill(n.Nodes("certifier")...)
	n.MustRun("backup", replica.Dir, "--out", n.Path("backup"))
	n.destroy(0)
	for _, node := range append(n.Nodes("certifier"), n.Nodes("gateway")...) {
		node.Start()
	}
	n.AwaitReady(n.Nodes("certifier")...)
	n.change("recover", "--shard", "0", "--backup", n.Path("backup"))
	n.spend(exitConflict, "before", "carol")
}

func TestAnArchiveIsNotCalledIntactUnlessSomethingShowsItsEnd(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		round := n.spend(exitDone, "archived", "bob").text("round")
		n.awaitArchive("current")
		testnet.Kill(n.Nodes("")...)
		check := []string{"archive", "check", "--network", n.File(), "--archive", n.place}
		n.wantRefusal("--to", check...)
		n.ask(exitDone, append(check, "--to", round)...).is("intact", true)
	})
}
