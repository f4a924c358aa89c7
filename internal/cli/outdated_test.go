package cli

import (
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/setup"
)

func TestASequencerThatMissedARotationHoldsUpNoSplit(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const late = "aggregator-0-0" // which leads whenever it can
		u := newUser(t)
		u.up("--shards 2")
		u.halt(late, syscall.SIGTERM)
		u.run(0, "backup net/%s --with-keys --out early", late)
		u.run(0, "operator rotate --dir net")
		u.run(0, "restore late/%s --from early", late)
		u.start("node late/%s", late)
		u.eventually("it to lead", func() bool { return u.node(late)["leader"] == true })

		u.run(0, "split --dir net --shard 1")
		u.awaitReady(late)
		u.want(u.run(0, "roster show --dir late/%s", late), "version", 3)
	})
}

func TestANodeThatIsNotGivenTheNewKeyFollowsARotation(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const deaf = "aggregator-0-2"
		u := newUser(t)
		u.up("")
		u.steal()
		u.halt(deaf, syscall.SIGTERM)
		u.run(0, "backup net/%s --with-keys --out early", deaf)
		u.run(0, "restore far/%s --from early", deaf)
		u.start("node far/%s", deaf)
		u.awaitReady(deaf)
		u.want(u.run(0, "operator rotate --dir net"), "missing", []string{})
		u.run(0, "archive set --dir net --archive %s", u.path("moved"))
		u.awaitReady(deaf)

		thief := u.newForger("thief/operator")
		forged := thief.Roster.Next()
		forged.Archive = u.path("loot")
		if thief.publish(forged) != 0 || u.load("far/"+deaf).Roster.Archive != u.path("moved") {
			t.Fatal("it answers the thief, or lacks the new key's roster")
		}
	})
}

func TestARotationDoesWithoutALostFolder(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const lost = "aggregator-0-2"
		u := newUser(t)
		u.up("")
		u.steal()
		u.halt(lost, syscall.SIGKILL)
		u.check(os.RemoveAll(u.path("net/" + lost)))
		u.asThief("move --node "+lost, lost)

		u.want(u.run(0, "operator rotate --dir net --timeout 90s"), "missing", []string{lost})
		u.run(0, "move --dir net --node %s", lost)
		u.wantReclaimed("net")
	})
}

func TestAReplacementIsCalledOffAfterARotation(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		u.beginReplacement()
		u.run(0, "operator rotate --dir net")
		u.run(0, cancelSeat3)
		u.awaitReady("certifier-3")
	})
}

func TestARotationKeepsSilentStrangersThatHaveServed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		u.steal()
		var strangers []*process
		for _, name := range []string{"aggregator-0-0", "aggregator-0-1", "aggregator-0-2"} {
			strangers = append(strangers, u.asThief("move --node "+name, name))
		}
		wantKept := u.spendSome(0)
		for _, stranger := range strangers {
			stranger.Signal(syscall.SIGKILL)
		}
		rotate := u.start("operator rotate --dir net")
		u.eventually("it to wait for them", func() bool { return strings.Contains(rotate.Stderr.String(), "what a stranger's hold") })
		time.Sleep(20 * time.Second) // no timer may end this wait
		if said := rotate.Stdout.String() + rotate.Stderr.String(); strings.Contains(said, "is yours again") {
			t.Fatal("a stranger that may hold the only copy was shut out")
		}
		for _, name := range []string{"aggregator-0-0", "aggregator-0-1", "aggregator-0-2"} {
			u.start("node thief/%s", name)
		}
		if code := rotate.wait(); code != 0 {
			t.Fatalf("rotate exited with %d", code)
		}
		wantKept()
	})
}

func TestAGatewayThatMissedARotationFollowsASplit(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--gateways 2")
		u.halt("gateway-1", syscall.SIGTERM)
		u.run(0, "backup net/gateway-1 --with-keys --out early")
		u.run(0, "operator rotate --dir net")
		u.run(0, "restore late/gateway-1 --from early")
		u.copyFile("net/gateway-0/"+config.TokensFile, "late/gateway-1/"+config.TokensFile)
		u.start("node late/gateway-1")
		u.awaitReady("gateway-1")
		u.run(0, "split --dir net --shard 0")
		u.eventually("it to be healthy on the new roster", func() bool {
			response, err := http.Get(u.publicFile().Gateways[1] + "/health")
			u.check(err)
			u.check(response.Body.Close())
			return response.StatusCode == http.StatusOK && u.load("late/gateway-1").Roster.Version == 3
		})
	})
}

func TestARotationFromAnOldBackupLetsNoRetiredKeyBackIn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--gateways 2")
		u.steal()
		old := u.load("net/operator")
		u.run(0, "gateway remove --dir net --node gateway-1")
		u.run(0, "move --dir net --node aggregator-0-2")
		u.halt("aggregator-0-2", syscall.SIGKILL)
		for _, dir := range []string{"operator", setup.RetiredDir, "aggregator-0-2"} {
			u.check(os.RemoveAll(u.path("net/" + dir)))
		}
		u.run(0, "restore net/operator --from stolen")

		u.run(0, "operator rotate --dir net")
		now := u.load("net/operator").Roster
		for _, name := range []string{"gateway-1", "aggregator-0-2"} {
			if n, _ := old.Roster.Node(name); !now.Retires(n.Key) {
				t.Errorf("%s has its retired key again", name)
			}
		}
		u.wantListed(old.Network.Gateways[0])
		u.run(0, "move --dir net --node aggregator-0-2")
		u.wantReclaimed("net")
	})
}

// The moves are made from another copy of the folder, and the old replicas' folders are gone.
func TestARotationListsNoRetiredKeyEvenIfMostOfAShardWasMoved(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		u.steal()
		old, moved := u.load("net/operator").Roster, []string{"aggregator-0-1", "aggregator-0-2"}
		for _, name := range moved {
			u.asThief("move --node "+name, name)
			u.awaitShutOut("net/" + name)
			u.halt(name, syscall.SIGTERM)
			u.check(os.RemoveAll(u.path("net/" + name)))
		}
		wantKept := u.spendSome(0)

		u.run(0, "operator rotate --dir net --timeout 100s")
		now := u.load("net/operator").Roster
		for _, name := range moved {
			if n, _ := old.Node(name); !now.Retires(n.Key) {
				t.Errorf("%s has its retired key again", name)
			}
		}
		u.wantReclaimed("net")
		wantKept()
	})
}
