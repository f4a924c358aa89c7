package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
)

func TestNoReplicaRetiresOnTheWordOfOneCertifier(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		u.killAt("adopted", "move --node aggregator-0-2 --at-once")
		old, listing := u.load("net/aggregator-0-2"), 0
		for seat := range 7 {
			if old.ListedIn(u.load(fmt.Sprint("net/certifier-", seat)).Roster) {
				listing++
			}
		}
		if !old.Retired() || listing > 2 {
			t.Errorf("the replica has retired: %t, and %d certifiers still list it", old.Retired(), listing)
		}
	})
}

// Both have signed before either asks a seat.
func TestTwoMovesAtOnceRetireOneReplica(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		u.steal()
		var signed sync.WaitGroup
		signed.Add(2)
		operator.CrashPoint = func(step string) {
			if step == "unshown" {
				signed.Done()
				signed.Wait()
			}
		}
		moves := []*process{u.start("move --dir net --node aggregator-0-1 --at-once --timeout 5s"), u.start("move --dir thief --node aggregator-0-2 --at-once --timeout 5s")}
		overtaken := 0
		for i, move := range moves {
			move.wait()
			lost := strings.Contains(move.Stderr.String(), operator.ErrOvertaken.Error())
			name := roster.AggregatorName(0, 1+i)
			if n, _ := u.load("net/certifier-0").Roster.Node(name); lost == (len(n.FormerKeys) > 0) {
				t.Errorf("the move of %s was called off: %t, and it has %d former keys", name, lost, len(n.FormerKeys))
			}
			if lost {
				overtaken++
			}
		}
		u.want(object{"overtaken": overtaken}, "overtaken", 1)
		u.spend(0, 1, 1, "")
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
		late := u.start("move --dir thief --node aggregator-0-1 --at-once --timeout 30s")
		<-planned
		u.killAt("adopted", "move --node aggregator-0-2 --at-once")
		close(overtaken)
		if late.wait() != exitError || u.load("net/aggregator-0-1").Retired() {
			t.Fatal("both replicas are retired")
		}
		u.spend(0, 1, 1, "")
		u.run(0, "move --dir net --node aggregator-0-2 --at-once")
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
			time.Sleep(3 * time.Second) // in which it learns of a rotation that it has missed, and says to copy the file again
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
		u.awaitShutOut(strings.TrimPrefix(folders[0], u.dir))
		u.check(os.RemoveAll(u.path("net")))
		u.check(os.Rename(u.path("copy"), u.path("net")))

		u.start("operator rotate --dir net --timeout 2s").wait()
		u.send("*/" + config.TrustFile)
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
