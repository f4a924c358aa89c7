package cli

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
)

// wantSaid requires that a failure's error and steps have each of some words. It returns the command that it names.
func (u *user) wantSaid(failure object, words ...string) (next string) {
	u.Helper()
	said := fmt.Sprint(failure["error"], failure["done"])
	for _, word := range words {
		if !strings.Contains(said, word) || strings.Contains(said, "context ") {
			u.Fatalf("want %q in %v", word, failure)
		}
	}
	next, _ = failure["next"].(string)
	return strings.TrimPrefix(next, "keelstone ")
}

// Each survey waits three seconds for the frozen node, so the time runs out while the roster is being published.
func TestAMoveThatTimesOutWritesItsFolderAndSaysHowToFinish(t *testing.T) {
	const name = "aggregator-0-1"
	u := newUser(t)
	u.up("")
	old, frozen := u.load("net/"+name).PublicKey, u.pid("certifier-6")
	u.check(syscall.Kill(frozen, syscall.SIGSTOP))
	t.Cleanup(func() { _ = syscall.Kill(frozen, syscall.SIGCONT) })

	early := u.run(exitError, "move --dir net --node %s --timeout 1s", name)
	u.want(early, "done", []string{}, "next", "keelstone move --dir net --node "+name)
	u.wantSaid(early, "timed out after 1s")

	var failure object
	for timeout := 4; u.load("net/operator").Roster.Version == 1; timeout++ { // a busy machine may need longer to sign it
		failure = u.run(exitError, "move --dir net --node %s --timeout %ds", name, timeout)
	}
	next := u.wantSaid(failure, "timed out", "roster version 2", "shuts out the "+name, "the new "+name)
	if !config.Exists(u.path("net/learner-0-1")) && u.load("net/"+name).PublicKey == old {
		t.Fatal("the successor has no folder")
	}
	u.check(syscall.Kill(frozen, syscall.SIGCONT))
	u.run(0, "%s", next)
	u.want(u.run(0, "roster publish --dir net"), "version", 2+stepsOfAMove, "missing", []string{})
}

func TestAnInterruptedChangeNamesTheCommandThatFinishesIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.run(0, "init --dir net --round 200ms --archive none")
		down := u.run(exitError, "gateway add --dir net")
		u.want(down, "done", []string{}, "next", "keelstone gateway add --dir net")
		u.startNodes()
		u.want(u.run(exitError, "grow --dir net --shard 9"), "error", "there is no shard 9", "done", []string{}, "next", nil)

		for i, c := range []struct{ line, did string }{
			{"gateway add --dir net", "the new gateway-1 has the folder"},
			{"split --at 64 --dir net --replicas 1 --shard 0", "it splits off shard 1"},
			{"grow --dir net --shard 0", "the new aggregator-0-4 has the folder"},
		} {
			change := u.start("%s --timeout 10m", c.line).await("wrote ")
			code, said := change.interrupt(), change.Stderr.String()
			_, next, _ := strings.Cut(said, "To finish, run:\n  keelstone ")
			if code != exitError || !strings.Contains(said, "keelstone: interrupted: ") || !strings.Contains(said, c.did) || next != c.line+"\n" {
				t.Fatalf("%s exited with %d, and said: %s", c.line, code, said)
			}
			finish := u.start("%s", next)
			u.startNodes()
			if code, version := finish.wait(), u.load("net/operator").Roster.SignedVersion(); code != 0 || version != uint64(2+i) {
				t.Fatalf("%s exited with %d, at roster version %d", next, code, version)
			}
		}
	})
}

func TestARotationThatStopsSaysThatTheKeyHasChanged(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.machines("")
		next := u.wantSaid(u.run(exitError, "operator rotate --dir net --timeout 2s"), "the operator's key is now", "no other change can be made")
		u.send("*/" + config.TrustFile)
		u.want(u.run(0, "%s", next), "version", 2, "missing", []string{})
	})
}

func TestTheCommandToRunNextGivesAShellTheSameWords(t *testing.T) {
	cmd := &cobra.Command{Use: `printf '%s\n'`}
	cmd.Annotations = map[string]string{cobra.CommandDisplayNameAnnotation: cmd.Use}
	new(operatorFlags).add(cmd)
	cmd.Flags().StringArray("backup", nil, "")
	cmd.Flags().Bool("force", false, "")
	words := []string{"--backup", "a,b", "--backup", "it's $HOME & *", "--dir", "my net", "--force"}
	if err := cmd.ParseFlags(append(words, "--timeout", "1s")); err != nil {
		t.Fatal(err)
	}
	got, err := exec.Command("sh", "-c", sameCommand(cmd)).Output()
	if err != nil || string(got) != strings.Join(words, "\n")+"\n" {
		t.Errorf("%s gives %q (%v)", sameCommand(cmd), got, err)
	}
}

func TestAnInterruptedRecoveryOrReplacementSaysWhomItHasShutOut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.run(0, "init --dir net --round 200ms --shards 2 --replicas 1")
		u.run(0, "keygen --out owner")
		u.startNodes()
		wantKept := u.spendSome(0)
		newcomer := u.keygen("newcomer")
		u.approveForSeat3(newcomer)
		u.halt("aggregator-1-0", syscall.SIGKILL)

		for i, c := range []struct{ line, name string }{
			{"recover --dir net --shard 1", "aggregator-1-0"},
			{fmt.Sprintf("certifier replace --dir net --public-key %s --seat 3", newcomer), "certifier-3"},
		} {
			change := u.start("%s --json", c.line)
			u.eventually("its folder", func() bool { return strings.Contains(change.Stderr.String(), "wrote ") || change.Done() })
			change.interrupt()
			var failure object
			u.check(json.Unmarshal([]byte(change.Stdout.String()), &failure))
			next := u.wantSaid(failure, "interrupted", "shuts out the "+c.name, "the new "+c.name+" has the folder")
			if c.name == "certifier-3" {
				u.copyFile("newcomer", "net/certifier-3/"+config.KeyFile)
			}
			finish := u.start("%s", next)
			u.startNodes()
			if code, version := finish.wait(), u.load("net/operator").Roster.Version; code != 0 || version != uint64(2+i) {
				t.Fatalf("%q exited with %d, at roster version %d", next, code, version)
			}
		}
		wantKept()
	})
}
