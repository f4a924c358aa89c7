package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/crypto/keyagent/keyagenttest"
	"keelstone.example/keelstone/test/testnet"
)

// startAgent serves the key in a file, and deletes the file. Its socket is a simulated one.
func (n *network) startAgent(file string) *keyagenttest.Agent {
	key, err := config.ReadKey(file)
	n.must(err)
	agent, err := keyagenttest.Start(n.Path(config.PublicKey(key).String()), 10*time.Millisecond, key)
	n.must(err)
	n.t.Cleanup(agent.Stop)
	n.must(os.Remove(file))
	return agent
}

// moveToAgent puts a link in the place of a key file.
func (n *network) moveToAgent(file string) *keyagenttest.Agent {
	agent := n.startAgent(file)
	n.ask(exitDone, "key", "link", "--agent", agent.Path, "--out", file)
	return agent
}

func keyOf(node *testnet.Node) string { return filepath.Join(node.Dir, config.KeyFile) }

func (n *network) wantError(words string, args ...string) {
	n.t.Helper()
	if got := n.ask(exitError, args...).text("error"); !strings.Contains(got, words) {
		n.t.Fatalf("%v says %q, want %q", args, got, words)
	}
}

func (n *network) awaitStatus(words string) {
	n.Await("status to say "+words, func() bool { return strings.Contains(n.Run("status", "--network", n.File()).Stdout, words) })
}

func TestCertifiersSignThroughAgentsAndOneThatHangsIsASilentSeat(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := start(t)
		seats := n.Nodes("certifier")
		pem, err := os.ReadFile(keyOf(seats[0]))
		n.must(err)
		var agents []*keyagenttest.Agent
		for _, seat := range seats {
			seat.Stop()
			agents = append(agents, n.moveToAgent(keyOf(seat)))
			seat.Start()
			n.AwaitReady(seat)
		}
		check := n.load(50)
		agents[0].Hangs.Store(true)
		agents[1].Stop()
		n.Await("both to say that they cannot sign", func() bool { return !seats[0].Ready() && !seats[1].Ready() })
		n.awaitStatus("it cannot sign, so its seat is silent")
		n.awaitLeaves()

		seats[0].Kill() // it starts again, and waits for its agent
		seats[0].Start()
		n.awaitLeaves()
		agents[0].Hangs.Store(false)
		n.AwaitReady(seats[0])
		seats[2].Stop()
		n.awaitLeaves()
		check()

		backup := n.Path("backup")
		n.ask(exitDone, "backup", seats[0].Dir, "--with-keys", "--out", backup)
		n.ask(exitDone, "restore", n.Path("restored"), "--from", backup)
		n.ask(exitDone, "check", n.Path("restored")).is("intact", true)
		for name, contents := range n.files(n.Path("restored")) {
			if bytes.Contains([]byte(contents), bytes.Split(pem, []byte("\n"))[1]) {
				t.Errorf("the backup's %s has the key", name)
			}
		}
	})
}

func TestASeatPassesFromOneAgentsKeyToAnothers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := start(t)
		seats, link := n.Nodes("certifier"), n.Path("new.key")
		for _, seat := range seats {
			seat.Stop()
			n.moveToAgent(keyOf(seat))
			seat.Start()
			n.AwaitReady(seat)
		}
		public := n.ask(exitDone, "keygen", "--out", link).text("public_key")
		n.moveToAgent(link)
		replace := n.Go("certifier", "replace", "--dir", n.Folder(), "--seat", "3", "--public-key", public, "--json")
		for i, seat := range seats {
			if i != 3 {
				n.ask(exitDone, "certifier", "approve", "--seat", "3", "--public-key", public, seat.Dir)
			}
		}
		seats[3].MayDie()
		n.Await("the newcomer's folder", func() bool {
			f, err := config.Load(seats[3].Dir)
			return err == nil && f.PublicKey.String() == public
		})
		n.must(os.Rename(link, keyOf(seats[3])))
		newcomer := n.AwaitNewcomer()
		done := replace.Wait()
		if n.parse(exitDone, done).is("seated", true); !strings.Contains(done.Stderr, "destroy the key in its module") {
			t.Errorf("it says %s", done.Stderr)
		}
		n.AwaitReady(newcomer)
		seats[0].Stop()
		seats[1].Stop()
		n.spend(exitDone, "state", "bob")
	})
}

func TestTheOperatorWorksWithAKeyInAnAgent(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		file, next := filepath.Join(n.Folder(), "operator", config.KeyFile), n.Path("next.key")
		first := n.moveToAgent(file)
		n.spend(exitDone, "state", "bob")
		n.unarchived(func() {}, 0) // so the operator signs ballots too
		n.change("recover", "--shard", "0")
		n.spend(exitConflict, "state", "carol")

		rotate := []string{"operator", "rotate", "--dir", n.Folder()}
		n.wantError("name its successor with --key", rotate...)
		n.wantError("has served in this network", append(rotate, "--key", file)...)
		public := n.ask(exitDone, "keygen", "--out", next).text("public_key")
		second := n.moveToAgent(next)
		first.Stop() // a rotation also replaces a key that is lost
		n.wantError("name its successor with --key", rotate...)
		n.ask(exitDone, append(rotate, "--key", next)...).is("public_key", public)
		n.change("split", "--shard", "0")
		n.spend(exitDone, "another", "bob")

		second.Stop()
		n.wantError(fmt.Sprint("the agent at ", second.Path), "split", "--dir", n.Folder(), "--shard", "1")
	})
}

func TestALinkIsOnlyWrittenWhereItWillWork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := start(t)
		seat, replica, stray := n.Nodes("certifier")[0], n.Replicas(0)[0], n.Path("stray.key")
		n.ask(exitDone, "keygen", "--out", stray)
		link := []string{"key", "link", "--agent", n.startAgent(stray).Path, "--out"}
		n.wantError("did not sign", append(link, keyOf(seat))...)
		n.wantError("only a certifier's and the operator's", append(link, keyOf(replica))...)
		n.wantError("exists", append(link, n.Path("owner.key"))...)
		n.wantError("the agent at", "key", "link", "--agent", n.Path("nobody"), "--out", stray)
		n.ask(exitUsage, append(link, stray, "--public-key", "12")...)
	})
}
