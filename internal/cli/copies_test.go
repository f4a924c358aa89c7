package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

func TestARosterThatTheNetworkNeverTakesRetiresNoReplica(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		u.killAt("adopted", "move --node aggregator-0-2")
		if old := u.load("net/aggregator-0-2"); old.Retired() && old.ListedIn(u.load("net/certifier-0").Roster) {
			t.Error("the replica has retired for good, and the certifier that settles a race still lists it")
		}
	})
}

func TestOfTwoCopiesThatSignOneVersionOnlyOneRetiresAReplica(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		u.steal()
		planned, overtaken := make(chan struct{}), make(chan struct{})
		usual := operator.CrashPoint
		operator.CrashPoint = func(step string) {
			if step == "committed" {
				operator.CrashPoint = usual
				close(planned)
				<-overtaken
			}
		}
		late := u.start("move --dir thief --node aggregator-0-1 --timeout 30s")
		<-planned
		u.killAt("adopted", "move --node aggregator-0-2")
		close(overtaken)
		if late.wait() != exitError || u.load("net/aggregator-0-1").Retired() {
			t.Fatal("both replicas are retired")
		}
		u.spend(0, 1, 1, "")
		u.run(0, "move --dir net --node aggregator-0-2")
		u.run(0, "checker add --dir thief --seat 0")
		u.awaitReady("aggregator-0-1")
	})
}

func TestARotationFromAnOutdatedFolderKeepsNoNodeFromStarting(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.machines("")
		u.check(os.CopyFS(u.path("backup"), os.DirFS(u.path("net"))))
		rotate := func() {
			rotation := u.start("operator rotate --dir net --timeout 30s")
			time.Sleep(time.Second) // of the simulated clock, which lets it write every file
			u.send("*/" + config.TrustFile)
			if code := rotation.wait(); code != 0 {
				t.Fatalf("rotate exited with %d", code)
			}
		}
		rotate()
		missed := u.load("net/operator").OperatorKey
		u.check(os.RemoveAll(u.path("net")))
		u.check(os.Rename(u.path("backup"), u.path("net")))
		rotate()
		if _, err := config.Load(u.path("far/127.0.0.1/certifier-0")); err != nil {
			t.Error(err)
		}
		if !u.load("net/operator").Roster.Disowns(missed[:]) {
			t.Error("a node that is down cannot learn that the key of the first rotation is gone")
		}
	})
}

func TestARotationFromAPlainOldCopyLetsNoRetiredKeyBackIn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.machines("--gateways 2")
		u.check(os.CopyFS(u.path("copy"), os.DirFS(u.path("net"))))
		old, _ := u.load("net/operator").Roster.Node("gateway-1")
		folders, _ := filepath.Glob(u.path("far/*/gateway-1"))
		u.run(0, "gateway remove --dir net --node gateway-1")
		u.eventually("it to stop", func() bool { return !pidfile.Held(folders[0] + "/pid") })
		u.check(os.RemoveAll(u.path("net")))
		u.check(os.Rename(u.path("copy"), u.path("net")))

		u.start("operator rotate --dir net --timeout 2s").wait()
		u.send("*/" + config.TrustFile)
		u.start("node %s", folders[0])
		u.wantRefusal("--bring-back", "operator rotate --dir net")
		u.run(0, "operator rotate --dir net --keep gateway-1")
		certifiers, _ := filepath.Glob(u.path("far/*/certifier-0"))
		certifier, err := config.Load(certifiers[0])
		u.check(err)
		if certifier.Roster.Lists(old.Name, old.Key) {
			t.Error("the retired key is listed again")
		}
	})
}
