package cli

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
)

// It is never given the new operator.json, and knows only four of the certifiers' keys when it returns.
func TestAFollowerThatMissedARotationAndThreeReplacementsStillVotes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const late = "aggregator-0-2"
		u := newUser(t)
		u.up("--round 1s")
		u.halt(late, syscall.SIGTERM)
		u.check(os.Mkdir(u.path("late"), 0o700))
		u.check(os.Rename(u.path("net/"+late), u.path("late/"+late)))
		u.run(0, "operator rotate --dir net")
		for seat := range 3 {
			name, key := roster.CertifierName(seat), u.keygen(fmt.Sprint("key-", seat))
			for _, n := range roster.Except(u.load("net/operator").Roster.Certifiers(), name) {
				u.run(0, "certifier approve --seat %d --public-key %s net/%s", seat, key, n.Name)
			}
			replace := u.start("certifier replace --dir net --seat %d --public-key %s", seat, key).await("its operator must copy")
			u.copyFile(fmt.Sprint("key-", seat), "net/"+name+"/"+config.KeyFile)
			u.want(object{"exit": replace.wait()}, "exit", 0)
			u.awaitReady(name)
		}
		bound := u.spend(0, 1, 1, "")
		u.start("node late/%s", late)
		u.awaitReady(late)
		leader := "aggregator-0-0"
		if u.node(leader)["leader"] != true {
			leader = "aggregator-0-1"
		}
		u.halt(leader, syscall.SIGKILL)
		u.spend(0, 2, 1, "--timeout 30s")
		u.want(u.spend(3, 1, 2, ""), "round", bound["round"])
	})
}

func TestARecoveryFromAnOldBackupAsksForNoArchiveThatWasLeftLongAgo(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		up := u.up("--shards 2 --round 1s --archive " + u.path("first"))
		wantEarlier := u.spendSome(0)
		u.run(0, "backup net/operator --with-keys --out early")
		u.awaitArchive("current")
		u.check(os.CopyFS(u.path("second"), os.DirFS(u.path("first"))))
		u.run(0, "archive set --dir net --archive %s", u.path("second"))
		wantLater := u.spendSome(8)
		time.Sleep(10 * time.Second)
		u.awaitArchive("current")
		up.interrupt()

		u.check(os.RemoveAll(u.path("first")))
		for _, n := range u.load("net/operator").Roster.Replicas(0) {
			u.check(os.RemoveAll(u.path("net/" + n.Name)))
		}
		u.restoreOperator("early")
		u.start("up --dir net")
		time.Sleep(3 * time.Second)
		u.run(0, "recover --dir net --shard 0 --timeout 90s")
		wantEarlier()
		wantLater()
	})
}

func TestStatusSaysWhatARejoiningSeatWaitsFor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s --replicas 1")
		bound := u.spend(0, 1, 1, "")
		for _, name := range []string{"certifier-0", "certifier-5", "certifier-6"} {
			u.halt(name, syscall.SIGKILL)
		}
		u.check(os.RemoveAll(u.path("net/certifier-0/data")))
		u.start("node net/certifier-0")
		u.eventually("status to name the seats that it waits for", func() bool {
			detail := fmt.Sprint(u.node("certifier-0")["detail"])
			return strings.HasPrefix(detail, "rejoining") && strings.Contains(detail, "certifier-5") && strings.Contains(detail, "certifier-6") && !strings.Contains(detail, "certifier-4")
		})
		u.wantRefusal("five certifiers", "gateway add --dir net --timeout 40s")

		u.start("node net/certifier-5")
		u.awaitReady("certifier-0")
		u.want(u.spend(3, 1, 2, ""), "round", bound["round"])
		u.spend(0, 2, 1, "")
	})
}

// Such a network has no entry, as one that an earlier release left in the middle of a rotation has none.
func TestARotationThatWasBegunBeforeTheFirstEntryIsFinished(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.run(0, "init --dir net --archive none")
		u.steal()
		u.wantRefusal("five certifiers", "operator rotate --dir net --timeout 1s")
		u.up("")
		u.want(u.run(0, "operator rotate --dir net"), "version", 2, "missing", []string{})
		u.wantReclaimed("net")
		u.spend(0, 1, 1, "")
	})
}

// Earlier releases made a roster the folder's before any node had taken it.
func TestAFolderGoesBackFromARosterThatNoNodeTook(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		f := u.newForger("net/operator")
		untaken := f.Roster.Next().Next()
		untaken.Rekey("aggregator-0-2", newPublicKey())
		signed, err := untaken.Sign(f.Network.ID, f.key)
		u.check(err)
		u.check(config.WriteFile(f.Path(config.RosterFile), signed, 0o644))
		u.want(u.run(0, "roster publish --dir net"), "version", 1, "missing", []string{})
		u.run(0, "move --dir net --node aggregator-0-1")
	})
}
