package cli

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/ops/operator"
)

// inForce is the roster as a certifier has it, which the operator's folder may have yet to see.
func (u *user) inForce() *roster.Roster { return u.load("net/certifier-0").Roster }

func (u *user) replica(name string) roster.Node {
	n, _ := u.inForce().Node(name)
	return n
}

func TestAMoveKeepsTheOldReplicaUntilItsLearnerHasCaughtUp(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const name = "aggregator-0-2"
		u := newUser(t)
		u.run(0, "init --dir net --round 200ms --leaves 2000")
		u.run(0, "keygen --out owner")
		u.startNodes()
		old := u.replica(name)
		u.interruptChange("move --node " + name)

		u.halt("aggregator-0-0", syscall.SIGKILL) // so the shard needs the replica that is to move
		bound := u.spend(0, 1, 1, "")
		time.Sleep(15 * time.Second) // of the simulated clock, in which every seat comes to miss it
		u.start("node %s", u.path("net/learner-0-2"))
		u.wantRefusal("learner-0-2 to catch up", "move --dir net --node %s --timeout 20s", name)
		if !u.replica(name).Key.Equal(old.Key) {
			t.Fatal("it has lost its name while the shard needed it")
		}

		u.start("node %s", u.path("net/aggregator-0-0")) // and no command runs
		u.eventually("the learner's promotion", func() bool { return u.replica(name).Succeeds(old) })
		u.want(u.run(0, "move --dir net --node %s", name), "folder", "net/learner-0-2")
		u.halt("aggregator-0-1", syscall.SIGKILL)
		u.want(u.spend(3, 1, 2, ""), "round", bound["round"])
		u.spend(0, 2, 1, "")

		u.start("node %s", u.path("net/aggregator-0-1"))
		again := u.start("move --dir net --node %s", name).await("wrote net/" + name) // the two names take turns
		u.start("node %s", u.path("net/"+name))
		if again.wait() != 0 || config.Exists(u.path("net/learner-0-2")) {
			t.Fatal("the second move has failed, or left the old folder in place")
		}
	})
}

// Two of three replicas answer the command's survey, and then miss its roster. They could be cut off, and still serving.
func TestLearnersWaitForMostOfTheOldReplicas(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		planned, away := make(chan struct{}), make(chan struct{})
		usual := operator.CrashPoint
		operator.CrashPoint = func(step string) {
			if step == "committed" {
				operator.CrashPoint = usual
				close(planned)
				<-away
			}
		}
		u.start("grow --dir net --shard 0")
		<-planned
		u.halt("aggregator-0-0", syscall.SIGKILL)
		u.halt("aggregator-0-1", syscall.SIGKILL)
		close(away)
		began := time.Now()
		u.eventually("the third and the learners to be the shard", func() bool { return len(u.inForce().Replicas(0)) == 5 })
		if took := time.Since(began); took < fence.Silence(time.Second) { // of the simulated clock
			t.Fatalf("they did after %v, when the others could still deny a spend", took)
		}
		u.startNodes() // the rounds need the sequencer's record, which those two may alone have
		u.spend(0, 1, 1, "")
	})
}

func TestAMoveAndAGrowthCanBeCalledOff(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.run(0, "init --dir net --round 200ms")
		u.startNodes()
		before := u.inForce()
		u.refused("is not moving", "move --dir net --node aggregator-0-2 --cancel")
		u.interruptChange("move --node aggregator-0-2")
		u.interruptChange("grow --shard 0 --replicas 7")
		u.want(u.run(0, "move --dir net --node aggregator-0-2 --cancel"), "cancelled", true)
		u.run(0, "grow --dir net --shard 0 --replicas 3")
		if folders, _ := config.NodeDirs(u.path("net")); !u.inForce().SaysSameAs(before) || len(folders) != len(before.Servers()) {
			t.Fatalf("the roster wants %+v, and the folders are %v", u.inForce().Desired, folders)
		}
		u.interruptChange("grow --shard 0 --replicas 7")
		u.startNodes()
		u.want(u.run(0, "grow --dir net --shard 0 --replicas 7"), "replicas", 7)
	})
}

func TestADrainGoesOnWithNoCommandAndKeepsThreeReplicas(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s --shards 2 --spares 2")
		bound := u.spend(0, 1, 1, "")
		names := []string{"aggregator-0-1", "aggregator-1-2"}
		for _, name := range names {
			u.want(u.run(0, "move --dir net --node %s --host spare-0", name), "folder", "")
		}
		u.refused("no node is on", "machine drain --dir net nowhere")
		u.killAt("adopted", "machine drain spare-0")
		u.eventually("the drain", func() bool {
			r := u.inForce()
			if len(r.Aggregators()) != 6 {
				t.Fatalf("the replicas are %v", r.Aggregators())
			}
			return len(r.NodesOn("spare-0")) == 0
		})
		u.want(u.run(0, "machine drain --dir net spare-0"), "left", []string{})
		u.refused("no spare can take", "machine drain --dir net spare-1")
		u.refused("being drained", "move --dir net --node aggregator-0-0 --host spare-0")
		u.run(0, "machine drain --dir net spare-0 --cancel")
		if moved := u.run(0, "machine drain --dir net spare-1")["moved"].([]any); len(moved) != len(names) {
			t.Fatalf("it moved %v", moved)
		}
		u.run(0, "machine drain --dir net spare-1 --cancel")
		before := u.rosterVersion()
		u.killAt("shown", "move --node "+names[0]) // to any spare, so its receipt names no successor
		u.otherChange()
		u.run(0, "move --dir net --node %s --timeout 1m", names[0])
		if made := u.rosterVersion() - before; made != 3+stepsOfAMove { // with the other change, and the step that adds the learner
			t.Fatalf("a move that was run again has made %d rosters", made)
		}
		u.run(0, "machine drain --dir net spare-1")
		u.run(0, "machine remove --dir net spare-1")
		u.halt("aggregator-0-0", syscall.SIGKILL)
		u.halt("aggregator-1-0", syscall.SIGKILL)
		u.want(u.spend(3, 1, 2, ""), "round", bound["round"])
		u.spend(0, 2, 1, "")
	})
}

// If both moved the folder, the command would fail whenever the service came first.
func TestAMoveLeavesASparesFolderToItsService(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s --spares 2")
		u.run(0, "move --dir net --node aggregator-0-1 --host spare-0")
		u.halt("spare-0", syscall.SIGTERM)
		u.run(0, "move --dir net --node aggregator-0-1 --host spare-1")
		if !config.Exists(u.path("net/spare-0/aggregator-0-1")) {
			t.Fatal("the command has moved the folder")
		}
	})
}

func TestCommandsPutNodesOnMachinesThatHaveJoined(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s --spares 3 --archive " + u.path("archive"))
		bound := u.spend(0, u.spread(7), 1, "")
		u.writeText("spares", "spare-0\nspare-1\nspare-2\n")
		u.run(0, "split --dir net --shard 0 --hosts spares")
		u.halt("aggregator-0-2", syscall.SIGKILL)
		u.run(0, "replace --dir net --node aggregator-0-2 --hosts spares")
		u.run(0, "grow --dir net --shard 0 --hosts spares")
		u.run(0, "checker add --dir net --seat 1 --host spare-0")
		for _, name := range strings.Fields("aggregator-0-2 aggregator-0-3 aggregator-0-4 aggregator-1-0 aggregator-1-1 aggregator-1-2 checker-1-0") {
			if u.replica(name).On == "" || config.Exists(u.path("net/"+name)) {
				t.Errorf("%s has a folder from the operator", name)
			}
		}
		u.want(u.spend(3, u.spread(7), 2, ""), "round", bound["round"])
	})
}

// The request waits for people, with the operator's key away. Meanwhile the seats change the roster that it was made for.
func TestACertifiersReplacementOutlastsARepair(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s --spares 1")
		u.want(u.run(0, "roster set --dir net --repair-after 5s"), "repair_after", "5s")
		newcomer := u.keygen("newcomer")
		u.wantRefusal("to approve", "certifier replace --dir net --seat 3 --timeout 2s --public-key %s", newcomer)
		u.halt("aggregator-0-1", syscall.SIGKILL)
		u.eventually("the repair", func() bool { return u.replica("aggregator-0-1").On != "" })
		u.approveForSeat3(newcomer)
		u.eventually("the replacement", func() bool { return u.inForce().Lists("certifier-3", newcomer[:]) })
		if u.replica("aggregator-0-1").On == "" {
			t.Fatal("it has undone the repair")
		}
		publish := u.start("roster publish --dir net")
		if publish.wait() != 0 || strings.Contains(publish.Stdout.String(), "operator rotate") || u.load("net/certifier-3").PublicKey != newcomer {
			t.Fatal("the operator's folder takes that for a thief's work, or has not written the newcomer's")
		}
	})
}

func TestARotationKeepsWhatTheSeatsRepairedAndNotWhatAThiefDid(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s --spares 2 --repair-after 5s --gateways 2")
		u.steal()
		u.run(0, "gateway remove --dir thief --node gateway-1")
		u.run(0, "roster set --dir thief --repair-after 6s")
		u.halt("aggregator-0-1", syscall.SIGKILL)
		u.eventually("the repair", func() bool { return u.replica("aggregator-0-1").On != "" })
		u.awaitReady("aggregator-0-1")
		repaired := u.replica("aggregator-0-1")

		u.run(0, "roster publish --dir net") // so the folder has the thief's rosters before it rotates
		u.run(0, "operator rotate --dir net")
		r := u.inForce()
		if got := fmt.Sprint(r.Lists(repaired.Name, repaired.Key), len(r.ServingGateways()), r.RepairAfter(), len(r.Machines)); got != "true 2 5s 2" {
			t.Fatalf("the repaired replica, the gateways, the wait and the machines are: %s", got)
		}
		u.halt("aggregator-0-2", syscall.SIGKILL)
		u.eventually("a repair under the new key", func() bool { return u.replica("aggregator-0-2").On != "" })
		u.spend(0, 1, 1, "")
	})
}
