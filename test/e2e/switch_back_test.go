package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	sshagent "golang.org/x/crypto/ssh/agent"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/crypto/keyagent/keyagenttest"
	"keelstone.example/keelstone/test/testnet"
)

func TestReplicasWhoseNewProgramIsKilledGoBack(t *testing.T) {
	n, next := startToUpgrade(t, "--round", "200ms")
	n.spend(exitDone, 0, "bob")
	n.stage(next, n.Nodes("")...)
	n.plant("kill", "aggregator")
	n.upgradeUntil("published", "switch")
	n.awaitLogged("crashed here (signal: killed)", 1, n.Nodes("aggregator")...)
	n.wantRunning(n.upgrade(exitDone, "switch", "--back"), n.Nodes("")...)
	n.spend(exitDone, 1, "bob")
	n.spend(exitConflict, 0, "carol")
}

// The last release's keeper exits with a program that is killed, and its next start leaves to that program at once.
func TestReplicasThatAreKilledUnderTheLastReleasesKeeperGoBack(t *testing.T) {
	last := buildLastRelease(t)
	next, err := nextRelease()
	if err != nil {
		t.Fatal(err)
	}
	inParallel(t)
	n := &network{testnet.Start(t, testnet.Config{Binary: last, Dir: t.TempDir(), Init: strings.Fields("--round 200ms")}), t}
	n.ask(exitDone, "keygen", "--out", n.Path("owner.key"))
	n.spend(exitDone, 0, "bob")
	n.stage(next, n.Nodes("")...)
	n.plant("kill", "aggregator")
	replicas := n.Nodes("aggregator")
	for _, replica := range replicas {
		replica.MayDie()
	}
	n.upgradeUntil("published", "switch")
	for _, replica := range replicas {
		replica.AwaitExit()
	}

	n.Binary = next
	n.upgradeUntil("published", "switch --back") // with no replica running
	n.Binary = last
	// The first gets the manual's remedy for a program that is killed before it can ask for the roster.
	staged, _ := filepath.Glob(filepath.Join(replicas[0].Dir, "programs", "next_*"))
	n.must(os.RemoveAll(staged[0]))
	n.Await("the replicas to serve", func() bool {
		for _, replica := range replicas { // as a service does, since a start gives the seats only a moment to reply
			replica.Start()
			replica.MayDie()
		}
		return !slices.ContainsFunc(replicas, func(replica *testnet.Node) bool { return !replica.Ready() })
	})
	n.wantRunning(n.upgrade(exitDone, "switch", "--back"), n.Nodes("")...)
	n.spend(exitDone, 1, "bob")
	n.spend(exitConflict, 0, "carol")
}

func TestWaitingForAnAgentIsNoHangOfTheNewProgram(t *testing.T) {
	n, next := startToUpgrade(t)
	seat := n.Nodes("certifier-0")[0]
	seat.Stop()
	short, err := os.MkdirTemp("", "") // a socket's path has a limit
	n.must(err)
	defer os.RemoveAll(short)
	key, err := config.ReadKey(keyOf(seat))
	n.must(err)
	agent, err := keyagenttest.Start(filepath.Join(short, "agent"), 0, key)
	n.must(errors.Join(err, os.Remove(keyOf(seat))))
	defer agent.Stop()
	n.ask(exitDone, "key", "link", "--agent", agent.Path, "--out", keyOf(seat))
	seat.Start()
	n.AwaitReady(seat)
	n.stage(next, n.Nodes("")...)
	release := n.upgrade(exitDone, "switch")

	seat.Stop()
	n.must(agent.RemoveAll())
	seat.Start()
	n.awaitLogged("waiting for the key's agent", 1, seat)
	time.Sleep(10 * time.Second) // longer than a program on trial may be silent
	n.must(agent.Add(sshagent.AddedKey{PrivateKey: key}))
	n.wantRunning(release, seat)
	// One that had gone back would try the new program again, as it sees no round on the old protocol.
	if log, err := os.ReadFile(filepath.Join(seat.Dir, "log")); err != nil || strings.Contains(string(log), "crashed here") {
		t.Errorf("it went back to the old program meanwhile (%v)", err)
	}
}

// buildAs builds this source under a release's name.
func buildAs(t *testing.T, name string) string {
	path := filepath.Join(t.TempDir(), name)
	flags := "-X keelstone.example/keelstone/internal/sys/release.version=" + name
	if out, err := exec.Command("go", "build", "-tags", "faults", "-ldflags", flags, "-o", path, "../../cmd/keelstone").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return path
}

// All three programs have one protocol, so only the nodes can tell the fix from the one that the network leaves.
func TestGoingBackReturnsEachNodeToItsFixAndLetsItTakeOne(t *testing.T) {
	fix, trial := buildAs(t, "fix"), buildAs(t, "trial")
	n := startWith(t, "--round", "500ms")
	replicas, gateway := n.Nodes("aggregator"), n.Nodes("gateway-0")[0]
	wantRuns := func(name string, nodes ...*testnet.Node) {
		t.Helper()
		n.AwaitReady(nodes...)
		for _, node := range nodes {
			var said map[string]any
			n.Await(node.Name+" to answer", func() bool {
				said, _ = n.upgrade(exitDone, "status").keys["nodes"].(map[string]any)[node.Name].(map[string]any)
				return said != nil
			})
			if runs := said["runs"].(map[string]any)["name"].(string); !strings.HasPrefix(runs, name+" ") {
				t.Fatalf("%s runs %s, want %s", node.Name, runs, name)
			}
		}
	}
	install := func(program string, node *testnet.Node) {
		node.Stop()
		n.Binary = program
		node.Start()
		n.Binary = binary
		n.AwaitReady(node)
	}
	for _, replica := range replicas {
		install(fix, replica)
	}
	n.stage(trial, n.Nodes("")...)
	n.wantRunning(n.upgrade(exitDone, "switch"), n.Nodes("")...)
	n.wantRunning(n.upgrade(exitDone, "switch", "--back").is("missing", "[]"), append(n.Nodes("certifier"), gateway)...)
	wantRuns("fix", replicas...)

	install(fix, gateway)
	install(trial, replicas[0]) // too early, and it must not pass for a fix
	wantRuns("fix", gateway, replicas[0])
	n.spend(exitDone, 0, "bob")

	n.wantRunning(n.upgrade(exitDone, "switch"), n.Nodes("")...)
	n.upgrade(exitDone, "finish")
	n.Await("the fix to be withdrawn", func() bool {
		left, _ := filepath.Glob(filepath.Join(gateway.Dir, "programs", "fix_*"))
		return left == nil
	})
}

// A machine that has lost its disk writes its old nodes' folders again, with no keys.
func TestAMachineIsStagedBesideANodeWithNoKey(t *testing.T) {
	n := startWith(t, "--spares", "1")
	machine := n.Nodes("machine-spare-0")[0]
	n.ask(exitDone, "gateway", "add", "--dir", n.Folder(), "--host", "spare-0", "--timeout", "2m")
	machine.Stop()
	lost := filepath.Join(machine.Dir, "gateway-1")
	n.must(os.Remove(filepath.Join(lost, config.KeyFile)))
	n.ask(exitError, append(n.stageCommand(binary), lost)...).fails("has no key")
	n.ask(exitDone, append(n.stageCommand(binary), machine.Dir)...).is("nodes", "["+machine.Name+"]", "keyless", "[gateway-1]")
}
