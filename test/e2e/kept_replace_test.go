package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"keelstone.example/keelstone/test/testnet"
)

// replace starts to replace a certifier. finish has the others approve, and waits for the command.
func (n *network) replace(seat int) (command *testnet.Job, finish func()) {
	n.Nodes("certifier")[seat].MayDie()
	command = n.Go("certifier", "replace", "--dir", n.Folder(), "--seat", fmt.Sprint(seat), "--json")
	return command, func() {
		n.ApproveNewcomer(command, seat)
		n.AwaitNewcomer()
		n.parse(exitDone, command.Wait())
		n.AwaitReady(n.Nodes("certifier")...)
	}
}

// Each takes its copies of what the archive lacks with it.
func TestOnlyOneCertifierIsReplacedWhileTheArchiveIsAway(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		n.awaitArchive("copying", "current")
		n.must(os.Rename(n.place, n.place+".away"))
		n.spend(exitDone, "unarchived", "bob")
		_, finish := n.replace(0)
		finish()

		second, _ := n.replace(1)
		n.Await("the second to wait", func() bool {
			if strings.Contains(second.Stderr.String(), "certifier approve") {
				t.Fatal("its replacement was proposed")
			}
			return strings.Contains(second.Stderr.String(), "waiting for the archive")
		})
		second.Interrupt()
		n.must(os.Rename(n.place+".away", n.place))
		n.awaitArchive("copying", "current")
		_, finish = n.replace(1)
		finish()
	})
}

// A stolen key must not stay in office for as long as a shard is down.
func TestCertifiersAreReplacedWhileAShardIsDownUnlessTheArchiveLacksItsLeaves(t *testing.T) {
	t.Parallel()
	for name, archived := range map[string]bool{"archived": true, "unarchived": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				n := startArchived(t, "--shards", "2", "--replicas", "1")
				n.awaitArchive("current")
				if !archived {
					n.must(os.Rename(n.place, n.place+".away"))
				}
				for i, inShardOne := 0, false; !inShardOne; i++ {
					inShardOne = n.spend(exitDone, fmt.Sprint("voucher ", i), "bob").text("state_id") >= "8"
				}
				if archived {
					n.awaitArchive("current")
				}
				testnet.Kill(n.Replicas(1)...)
				if !archived {
					n.must(os.Rename(n.place+".away", n.place))
				}
				_, finish := n.replace(0)
				finish()
				second, finish := n.replace(1)
				if archived {
					finish()
				} else if out := second.Wait(); out.Code != exitError || !strings.Contains(out.Stdout+out.Stderr, "it lacks the leaves of round") {
					t.Fatalf("it exits with %d: %s%s", out.Code, out.Stdout, out.Stderr)
				}
			})
		})
	}
}
