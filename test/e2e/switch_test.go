package e2e

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/keelstone/test/testnet"
)

// nextRelease is a program with another protocol between nodes, and another stored format.
var nextRelease = sync.OnceValues(func() (string, error) { return testnet.Build(filepath.Dir(binary), "nextrelease") })

func startToUpgrade(t *testing.T, flags ...string) (n *network, next string) {
	n = startWith(t, append([]string{"--round", "500ms"}, flags...)...)
	next, err := nextRelease()
	if err != nil {
		t.Fatal(err)
	}
	return n, next
}

// stageCommand lacks only the folders.
func (n *network) stageCommand(program string) []string {
	data, err := os.ReadFile(program)
	n.must(err)
	return []string{"upgrade", "stage", "--program", program, "--sha256", fmt.Sprintf("%x", sha256.Sum256(data))}
}

func (n *network) stage(program string, nodes ...*testnet.Node) {
	n.t.Helper()
	args := n.stageCommand(program)
	for _, node := range nodes {
		args = append(args, node.Dir)
	}
	n.ask(exitDone, args...)
}

func (n *network) upgrade(code int, args ...string) answer {
	n.t.Helper()
	return n.ask(code, slices.Concat([]string{"upgrade"}, args, []string{"--dir", n.Folder(), "--timeout", "2m"})...)
}

func (a answer) fails(words ...string) {
	a.t.Helper()
	for _, said := range words {
		if !strings.Contains(a.text("error"), said) {
			a.t.Fatalf("the error lacks %q: %s", said, a.text("error"))
		}
	}
}

// wantRunning requires nodes to be ready, on the program and format of a command's result.
func (n *network) wantRunning(release answer, nodes ...*testnet.Node) {
	n.t.Helper()
	n.AwaitReady(nodes...)
	var all map[string]any
	n.Await("the nodes to say what they run", func() bool {
		all = n.upgrade(exitDone, "status").keys["nodes"].(map[string]any)
		return !slices.ContainsFunc(nodes, func(node *testnet.Node) bool { return all[node.Name] == nil })
	})
	for _, node := range nodes {
		answer{n.t, all[node.Name].(map[string]any)}.is("runs", release.keys["program"], "format", release.keys["format"])
	}
}

func TestANetworkUnderLoadSwitchesForthAndBackWithAMachineDead(t *testing.T) {
	next, err := nextRelease()
	if err != nil {
		t.Fatal(err)
	}
	// It allows no refusal, so it shares its cores with none of the package's other networks.
	layout := strings.Fields("--round 500ms --shards 2 --gateways 3 --leaves 100000")
	n := &network{testnet.Start(t, testnet.Config{Binary: binary, Dir: t.TempDir(), Init: layout}), t}
	dead := slices.Concat(n.Nodes("certifier-4"), n.Nodes("aggregator-0-1"), n.Nodes("gateway-2"))
	living := slices.DeleteFunc(n.Nodes(""), func(node *testnet.Node) bool { return slices.Contains(dead, node) })
	testnet.Kill(dead...)
	history := n.Path("history.jsonl")
	bench := n.Go("bench", "--network", n.File(), "--rate", "300", "--duration", "20m", "--call-share", "0.2", "--phone-share", "0.2", "--history", history, "--json")
	n.Await("the first spends", func() bool { return n.client("status").number("leaves") > 100000 })

	n.stage(next, living[1:]...)
	n.upgrade(exitError, "switch").fails("--without certifier-4", "most replicas of shard 0", "aggregator-0-0: it is not staged")
	n.stage(next, living[0])
	began := time.Now()
	var steps []answer
	for _, step := range []string{"switch", "switch --back", "switch", "finish"} {
		if step == "finish" {
			n.Binary = next
		}
		steps = append(steps, n.upgrade(exitDone, append(strings.Fields(step), "--without", "certifier-4")...))
		n.wantRunning(steps[len(steps)-1].is("missing", "[certifier-4 aggregator-0-1 gateway-2]"), living...)
	}
	if format := steps[1].number("format"); steps[0].text("program") == steps[1].text("program") ||
		steps[0].number("format") != format || steps[3].number("format") != format+1 {
		t.Errorf("the program must change at each switch, and the format only at the finish: %v", steps)
	}
	ended := time.Now()
	n.upgrade(exitError, "switch", "--back").fails("nothing to go back to")
	n.Binary = binary
	n.upgrade(exitError, "switch", "--back").fails("give this command with that one")

	for _, straggler := range dead {
		straggler.Start()
	}
	for _, straggler := range dead {
		n.Await(straggler.Name+" to say what it needs", func() bool {
			log, _ := os.ReadFile(filepath.Join(straggler.Dir, "log"))
			return strings.Contains(string(log), "run `keelstone upgrade stage")
		})
	}
	n.stage(next, dead...)
	n.Binary = next
	n.wantRunning(steps[3], dead...)

	n.parse(exitDone, bench.Interrupt()).is("wrong", 0, "expired", 0, "refused", 0, "unknown", 0)
	waits, _ := n.ReadWaits(history).Judge(began, ended)
	t.Log(waits)
	n.checkAll(history)
}

func TestAProgramThatCrashesLeavesANetworkThatRunsOrThatOneCommandBringsBack(t *testing.T) {
	n, next := startToUpgrade(t, "--gateways", "2", "--round", "200ms")
	n.spend(exitDone, 0, "bob")
	n.Nodes("gateway-1")[0].Kill() // so that a start after a full stop would wait for ever
	living := slices.DeleteFunc(n.Nodes(""), func(node *testnet.Node) bool { return !node.Running() })
	n.ask(exitError, append(n.stageCommand(n.File()), n.Folder())...).fails("nothing was staged", "cannot run")
	n.ask(exitError, "upgrade", "stage", "--program", next, "--sha256", hash("another"), n.Folder()).fails("nothing was staged", "SHA-256")
	n.stage(next, living...)
	for _, role := range []string{"aggregator", "certifier"} {
		n.plant("crash", role)
		n.upgrade(exitError, "switch").fails("switch --back", role+"-0")
		n.wantRunning(n.upgrade(exitDone, "switch", "--back"), living...)
		n.spend(exitDone, role, "bob")
	}
	n.spend(exitConflict, 0, "carol")
}

func TestAProgramThatCrashesOnTheWayBackEndsNoNode(t *testing.T) {
	n, next := startToUpgrade(t)
	n.stage(next, n.Nodes("")...)
	faulty := n.upgrade(exitDone, "switch").keys["program"]
	n.upgradeUntil("published", "switch --back") // the nodes then have the roster, and its round is seconds away
	n.plant("crash", "")
	n.Await("every node to go back by itself", func() bool {
		all := n.upgrade(exitDone, "status").keys["nodes"].(map[string]any)
		return !slices.ContainsFunc(n.Nodes(""), func(node *testnet.Node) bool {
			said, answers := all[node.Name].(map[string]any)
			return !answers || reflect.DeepEqual(said["runs"], faulty)
		})
	})
	n.AwaitReady(n.Nodes("")...)
	n.wantRunning(n.upgrade(exitDone, "switch", "--back"), n.Nodes("")...)
	n.spend(exitDone, 0, "bob")
}

func TestAnUpgradeSurvivesAKillAtEveryStep(t *testing.T) {
	n, next := startToUpgrade(t, "--round", "200ms")
	n.spend(exitDone, 0, "bob")
	n.stage(next, n.Nodes("")...)
	for i, step := range []struct{ command, killedAt, alsoKilled string }{
		{"switch", "prepared", "aggregator"},
		{"switch --back", "committed", "certifier"},
		{"switch", "published", ""},
		{"finish", "published", ""},
	} {
		n.upgradeUntil(step.killedAt, step.command)
		testnet.Kill(n.Nodes(step.alsoKilled)...)
		for _, node := range n.Nodes("") {
			node.Start() // with the old program, which is still the one installed
		}
		if step.command == "finish" {
			n.Binary = next
		}
		n.AwaitReady(n.Nodes("")...)
		n.wantRunning(n.upgrade(exitDone, strings.Fields(step.command)...), n.Nodes("")...)
		if i == 0 { // the roster of the new key must still name the new program
			n.Binary = next
			n.ask(exitDone, "operator", "rotate", "--dir", n.Folder())
			n.Binary = binary
		}
		n.spend(exitConflict, i, "carol")
		n.spend(exitDone, i+1, "bob")
	}
	for _, node := range n.Nodes("") {
		node.Stop()
	}
	seat := n.Nodes("certifier-0")[0]
	if err := os.RemoveAll(filepath.Join(seat.Dir, "programs")); err != nil {
		t.Fatal(err)
	}
	n.ask(exitError, append(n.stageCommand(binary), seat.Dir)...).fails("a later release")
	n.Binary = binary
	for _, command := range [][]string{{"node"}, {"check"}, {"backup", "--out", n.Path("backup")}} {
		n.ask(exitError, append(command, seat.Dir)...).fails("a later release")
	}
}

func TestANewNodeAndItsCommandSayWhichProgramItNeeds(t *testing.T) {
	n, next := startToUpgrade(t, "--round", "200ms")
	old := n.Binary
	n.stage(next, n.Nodes("")...)
	release := n.upgrade(exitDone, "switch")
	for _, command := range []string{"move --node aggregator-0-1", "replace --node aggregator-0-2"} {
		name := command[strings.LastIndex(command, " ")+1:]
		if n.Nodes(name)[0].Kill(); strings.HasPrefix(command, "move") {
			name = "learner-0-1"
		}
		n.Binary = next
		change := n.Go(append(strings.Fields(command), "--dir", n.Folder())...)
		n.Binary = old
		n.Await(command+" to name the program", func() bool {
			said := change.Stdout.String() + change.Stderr.String()
			return strings.Contains(said, "must run next") && strings.Contains(said, "upgrade stage --program FILE --sha256 HASH "+n.Path("net/"+name))
		})
		n.Adopt()
		newcomer := n.Nodes(name)[0]
		n.awaitLogged("run `keelstone upgrade stage", 1, newcomer)
		n.stage(next, newcomer)
		if out := change.Wait(); out.Code != exitDone {
			t.Fatalf("%s: %+v", command, out)
		}
		n.Adopt()
		n.wantRunning(release, newcomer)
	}
}

func TestASeatOnWipedDataSaysSoToAnUpgradeUntilItHasRecovered(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := start(t)
		doubtful := func() (names []string) {
			for name, said := range n.upgrade(exitDone, "status").keys["nodes"].(map[string]any) {
				if said.(map[string]any)["doubtful"] == true {
					names = append(names, name)
				}
			}
			return names
		}
		n.Await("every seat to see a round", func() bool { return doubtful() == nil })
		seat := n.Nodes("certifier-2")[0]
		testnet.Kill(append(n.Nodes("aggregator"), seat)...)
		n.must(os.RemoveAll(filepath.Join(seat.Dir, "data")))
		seat.Start()
		time.Sleep(10 * time.Second)
		if names := doubtful(); !slices.Equal(names, []string{seat.Name}) {
			t.Fatalf("with no round since the wipe, the doubtful nodes are %v", names)
		}
		for _, replica := range n.Nodes("aggregator") {
			replica.Start()
		}
		n.Await("the seat to recover", func() bool { return doubtful() == nil })
	})
}
