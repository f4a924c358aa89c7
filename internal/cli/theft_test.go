package cli

import (
	"context"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

func (u *user) copyFile(from, to string) {
	u.Helper()
	data, err := os.ReadFile(u.path(from))
	u.check(err)
	u.check(config.WriteFile(u.path(to), data, 0o644))
}

// newThief steals the operator's keys, to sign rosters that no command would.
func (u *user) newThief() *forger {
	u.steal()
	return u.newForger("thief/operator")
}

// spread returns a source whose state lies in the eighth of the tree that n%8 numbers, whatever
// the owner's key is. Each n below 1000 gives another.
func (u *user) spread(n int) (source int) {
	key, err := config.ReadKey(u.path("owner"))
	u.check(err)
	for source = n; ; source += 1000 {
		var h proof.Hash
		u.check(h.UnmarshalText([]byte(hash(source))))
		if int(proof.StateID(config.PublicKey(key), h)[0])/32 == n%8 {
			return source
		}
	}
}

// spendSome binds a state in each eighth of the tree, and returns a check that they are still bound as they were.
func (u *user) spendSome(first int) (wantKept func()) {
	rounds := map[int]any{}
	for n := range 8 {
		source := u.spread(first + n)
		rounds[source] = u.spend(0, source, 1, "")["round"]
	}
	return func() {
		for source, round := range rounds {
			u.want(u.spend(3, source, 2, ""), "round", round, "payload", hash(1))
		}
	}
}

func TestRotationFromABackupThatMissedARotation(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		up := u.up("")
		u.steal()
		u.run(0, "operator rotate --dir net")
		u.check(os.RemoveAll(u.path("net/operator")))
		u.run(0, "restore net/operator --from stolen")

		u.run(0, "operator rotate --dir net")
		up.interrupt()
		u.start("up --dir net").await("ready")
		u.wantReclaimed("net")
	})
}

func TestANodeThatMissedARotationTakesNoRosterFromTheOldKey(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--gateways 2")
		u.steal()
		u.halt("gateway-1", syscall.SIGTERM)
		u.run(0, "backup net/gateway-1 --with-keys --out early")
		u.run(0, "operator rotate --dir net")
		u.run(0, "restore late/gateway-1 --from early")

		// The thief is waiting for it to start.
		thief := u.newForger("thief/operator")
		forged := thief.Roster.Next()
		for _, n := range forged.Certifiers() {
			forged.Rekey(n.Name, newPublicKey())
		}
		ctx, stop := context.WithCancel(t.Context())
		var racing sync.WaitGroup
		racing.Go(func() {
			for ctx.Err() == nil {
				thief.publish(forged)
			}
		})
		defer racing.Wait()
		defer stop()
		u.start("node late/gateway-1")
		u.eventually("it to get the new key's roster", func() bool {
			late := u.load("late/gateway-1")
			if late.Roster.Committee() != late.Network.Committee {
				t.Fatalf("it took the thief's roster, version %d", late.Roster.Version)
			}
			return late.OperatorKey == u.load("net/operator").OperatorKey && late.Roster.Version == 2
		})
		u.eventually("it to be ready", func() bool { return u.start("status NET --require all").wait() == 0 })
	})
}

func TestARosterThatIsCopiedIntoARestoredFolderIsNotItsOwn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		u.steal()
		u.asThief("gateway add", "gateway-1")
		u.check(os.RemoveAll(u.path("net/operator")))
		u.run(0, "restore net/operator --from stolen")
		u.copyFile("thief/operator/roster.json", "net/operator/roster.json")
		u.copyFile("thief/operator/chain.json", "net/operator/chain.json")

		u.run(0, "operator rotate --dir net --force")
		if n, _ := u.load("net/operator").Roster.Node("gateway-1"); !n.Removed() {
			t.Fatal("the thief's gateway is still in the roster")
		}
	})
}

func TestForgedSplitsDoNotBlockLaterOnes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--shards 2 --replicas 1")
		thief := u.newThief()
		forged := thief.Roster.Next()
		// Shard 0 ends at subtree 127, and shard 1 is as old as the network.
		forged.Splits = []roster.Split{{Parent: 0, Shard: 1, First: 64}, {Parent: 0, Shard: 2, First: 200}}
		stranger := roster.NewNode(roster.Aggregator, 2, 0)
		stranger.Key, stranger.Address = newPublicKey(), forged.Nodes[0].Address
		forged.Put(stranger)
		thief.publish(forged)

		u.run(0, "operator rotate --dir net")
		if splits := u.load("net/operator").Roster.Splits; len(splits) > 0 {
			t.Fatalf("the roster keeps %+v", splits)
		}
		u.want(u.run(0, "split --dir net --shard 1"), "shard", 2)
		u.wantReclaimed("net")
	})
}

// The shard has one replica, so the thief's holds the only copy of the later spends.
func TestRotationTakesBackAShardThatAThiefRestarted(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--shards 2 --replicas 1 --archive " + u.path("archive"))
		u.steal()
		wantEarlier := u.spendSome(0)
		u.awaitArchive("current")
		thief := u.newForger("thief/operator")
		forged := thief.Roster.Next()
		u.check(setup.NewProvisioner(thief.Folder).Locate(forged.Rekey("aggregator-1-0", newPublicKey()), setup.Host{}))
		thief.publish(forged)
		recovery := u.start("recover --dir thief --shard 1")
		u.eventually("the thief's replica", func() bool { return config.Exists(u.path("thief/aggregator-1-0")) })
		stranger := u.start("node thief/aggregator-1-0")
		if code := recovery.wait(); code != 0 {
			t.Fatalf("the thief's recover exited with %d", code)
		}
		u.run(0, "archive set --dir thief --archive %s", u.path("elsewhere"))
		wantLater := u.spendSome(8)

		u.run(0, "operator rotate --dir net --undo-archive")
		stranger.Signal(syscall.SIGKILL)
		u.wantReclaimed("net")
		wantEarlier()
		wantLater()
		// The operator's archive gets what went to the thief's.
		round := u.spend(0, 16, 1, "")["round"].(float64)
		u.eventually("the archive to catch up", func() bool {
			archive := u.run(0, "status NET")["archive"].(object)
			reached, _ := archive["round"].(float64)
			return archive["state"] == "current" && reached >= round
		})
		u.want(u.run(0, "mirror NET --archive archive --dir copy --to %.0f --trust-to %.0f", round, round), "leaves", 17)
	})
}

func TestRotationFromAnOldBackupDoesNotGuessWhoSetTheArchive(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--archive " + u.path("first"))
		u.steal()
		u.run(0, "archive set --dir net --archive %s", u.path("second"))
		u.check(os.RemoveAll(u.path("net/operator")))
		u.run(0, "restore net/operator --from stolen")

		for range 2 {
			if problem := u.run(exitError, "operator rotate --dir net")["error"].(string); !strings.Contains(problem, "--keep archive") {
				t.Fatal(problem)
			}
		}
		u.spend(0, 1, 1, "")
		u.run(exitUsage, "operator rotate --dir net --keep archive --undo-archive")
		u.run(0, "operator rotate --dir net --keep archive")
		if archive := u.load("net/aggregator-0-0").Roster.Archive; archive != u.path("second") {
			t.Errorf("the archive is %q", archive)
		}
		u.wantFormerArchive("first")
	})
}

func TestAnOldBackupRemembersAnArchiveThatWasStoppedSince(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--archive " + u.path("first"))
		u.steal()
		u.run(0, "archive stop --dir net")
		u.check(os.RemoveAll(u.path("net/operator")))
		u.run(0, "restore net/operator --from stolen")

		u.run(0, "roster publish --dir net")
		u.wantFormerArchive("first")
	})
}

// wantFormerArchive requires that `recover` would ask a place for later rounds.
func (u *user) wantFormerArchive(name string) {
	u.Helper()
	if listed, err := os.ReadFile(u.path("net/operator/" + setup.FormerArchivesFile)); !strings.Contains(string(listed), u.path(name)) {
		u.Errorf("the former archives are %s, %v", listed, err)
	}
}

// The operator sees from the first run that it is about to undo their own change.
func TestARotationThatIsRunAgainKeepsAReplicaThatItIsToldTo(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		u.steal()
		u.asThief("move --node aggregator-0-1", "aggregator-0-1")
		moved, _ := u.load("thief/operator").Roster.Node("aggregator-0-1")
		u.halt("aggregator-0-2", syscall.SIGTERM) // so that no replica can be spared

		first := u.start("operator rotate --dir net")
		u.eventually("it to wait for copies", func() bool { return strings.Contains(first.Stderr.String(), "to copy what a stranger's hold") })
		first.interrupt()
		u.copyFile("net/operator/operator.json", "thief/aggregator-0-1/operator.json")
		u.start("node net/aggregator-0-2")
		u.run(0, "operator rotate --dir net --keep aggregator-0-1")
		if !u.load("net/operator").Roster.Lists(moved.Name, moved.Key) {
			t.Error("it was shut out")
		}
	})
}

func TestAThiefsReleaseDoesNotLockTheOperatorOut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		thief := u.newThief()
		forged := thief.Roster.Next()
		forged.Release = roster.Release{Program: roster.Program{Name: "v99", Protocol: 99, OldestFormat: 99, NewestFormat: 99}, Format: 99}
		thief.publish(forged)
		u.run(0, "roster publish --dir net") // by which the operator's folder takes it too
		u.want(u.run(0, "operator rotate --dir net"), "missing", []string{})
		u.wantReclaimed("net")
	})
}

func TestARotationDoesNotBringBackASplitThatWasCalledOff(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		thief := u.newThief()
		thief.publish(thief.Roster.Next())
		u.run(0, "roster publish --dir net")
		u.check(os.Mkdir(u.path("aside"), 0o700)) // where nothing starts the new replicas
		u.check(os.Rename(u.path("net/operator"), u.path("aside/operator")))
		u.run(0, "split --dir aside --to 2 --no-wait")
		u.want(u.run(0, "split --dir aside --cancel"), "cancelled_shards", []int{1})
		u.check(os.Rename(u.path("aside/operator"), u.path("net/operator")))
		u.want(u.run(0, "operator rotate --dir net --timeout 1m"), "missing", []string{})
		if r := u.load("net/operator").Roster; len(r.Shards()) != 1 || !r.CallsOff(1) {
			t.Fatalf("the roster has shards %v, and calls off %v", r.Shards(), r.Cancelled)
		}
	})
}

// A roster cannot show that a split has happened, so nodes take one that calls it off all the same.
func TestARotationListsAgainAShardThatHasARangeAndWasDropped(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		u.run(0, "split --dir net --shard 0")
		wantKept := u.spendSome(0)
		thief := u.newThief()
		forged := thief.Roster.Next()
		forged.Cancelled = []uint16{1}
		forged.SettleCancellations(nil)
		thief.publish(forged)
		time.Sleep(5 * time.Second)
		u.want(u.run(0, "operator rotate --dir net --timeout 1m"), "missing", []string{})
		u.wantReclaimed("net")
		wantKept()
	})
}
