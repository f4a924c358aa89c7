package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/test/testnet"
)

// These take some minutes in all. switch_test.go has the cases that always run.
func everyFault(t *testing.T) {
	if os.Getenv("KEELSTONE_EVERY_FAULT") == "" {
		t.Skip("set KEELSTONE_EVERY_FAULT=1")
	}
}

// plant gives the next release one of its bugs, on the nodes whose names start so.
func (n *network) plant(bug, prefix string) {
	for _, node := range n.Nodes(prefix) {
		if err := os.WriteFile(filepath.Join(node.Dir, bug), nil, 0o600); err != nil {
			n.t.Fatal(err)
		}
	}
}

// upgradeUntil gives a command that is killed at a point.
func (n *network) upgradeUntil(point, command string) {
	n.t.Helper()
	n.Env = []string{"KEELSTONE_CRASH_AT=" + point}
	if out := n.Run(append(strings.Fields("upgrade "+command), "--dir", n.Folder())...); out.Code != 137 {
		n.t.Fatalf("%s, to be killed at %s: %+v", command, point, out)
	}
	n.Env = nil
}

func (n *network) awaitLogged(words string, times int, nodes ...*testnet.Node) {
	n.t.Helper()
	for _, node := range nodes {
		n.Await(node.Name+" to log "+words, func() bool {
			log, _ := os.ReadFile(filepath.Join(node.Dir, "log"))
			return strings.Count(string(log), words) >= times
		})
	}
}

func TestEveryFaultOfANewProgramIsUndoneByOneCommand(t *testing.T) {
	everyFault(t)
	for _, fault := range []string{"crash gateway", "crash ", "kill gateway", "kill certifier", "kill ", "hang gateway", "hang aggregator", "hang certifier", "hang ", "stall aggregator", "stall certifier"} {
		t.Run(fault, func(t *testing.T) {
			n, next := startToUpgrade(t, "--gateways", "2")
			bug, role, _ := strings.Cut(fault, " ")
			n.spend(exitDone, 0, "bob")
			n.stage(next, n.Nodes("")...)
			n.Nodes("gateway-1")[0].Kill() // so that a start after a full stop would wait for ever
			n.plant(bug, role)
			n.upgradeUntil("published", "switch")
			n.awaitLogged(`"switching"`, 1, n.Nodes("certifier")...)
			n.upgrade(exitDone, "switch", "--back")
			n.spend(exitDone, 1, "bob")
			n.spend(exitConflict, 0, "carol")
		})
	}
}

func TestEveryFaultOfACommandIsMendedByRepeatingIt(t *testing.T) {
	everyFault(t)
	for _, point := range []string{"prepared", "staged", "committed", "adopted", "published"} {
		t.Run(point, func(t *testing.T) {
			n, next := startToUpgrade(t)
			check := n.load(100)
			n.stage(next, n.Nodes("")...)
			for _, command := range []string{"switch", "switch --back", "switch", "finish"} {
				if command == "finish" {
					n.Binary = next
				}
				n.upgradeUntil(point, command)
				n.wantRunning(n.upgrade(exitDone, strings.Fields(command)...), n.Nodes("")...)
			}
			check()
		})
	}
}

func TestEveryFaultOfTheNodesIsMendedByStartingThem(t *testing.T) {
	everyFault(t)
	for _, when := range []string{"ahead of a switch", "adopted a new roster", `"switching"`} {
		for steps, command := range []string{"switch", "finish"} {
			t.Run(fmt.Sprint(command, " ", strings.Trim(when, `"`)), func(t *testing.T) {
				n, next := startToUpgrade(t)
				n.spend(exitDone, 0, "bob")
				n.stage(next, n.Nodes("")...)
				if command == "finish" {
					n.upgrade(exitDone, "switch")
					n.Binary = next
				}
				first := n.Go("upgrade", command, "--dir", n.Folder())
				n.awaitLogged(when, steps+1, n.Nodes("aggregator-0-0")...)
				for _, node := range n.Nodes("") { // the process that does the work, and then any keeper
					text, _ := os.ReadFile(filepath.Join(node.Dir, "pid"))
					if pid, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
						node.MayDie()
						_ = syscall.Kill(pid, syscall.SIGKILL)
					}
				}
				testnet.Kill(n.Nodes("")...)
				first.Interrupt()
				for _, node := range n.Nodes("") {
					node.Start()
				}
				n.AwaitReady(n.Nodes("")...)
				n.wantRunning(n.upgrade(exitDone, command), n.Nodes("")...)
				n.spend(exitDone, 1, "bob")
				n.spend(exitConflict, 0, "carol")
			})
		}
	}
}

func TestEveryFaultOfTwoSeatsLeavesAnUpgradeThatEnds(t *testing.T) {
	everyFault(t)
	for _, lie := range []string{"sign-anything", "garbage", "silent"} {
		t.Run(lie, func(t *testing.T) {
			n, next := startToUpgrade(t)
			check := n.load(100)
			n.stage(next, n.Nodes("")...)
			for _, command := range []string{"switch", "switch --back", "switch", "finish"} {
				liars := n.Nodes("certifier")[:2]
				n.AwaitReady(liars...)
				for _, liar := range liars { // a control ends with its process
					liar.Set("certifier."+lie, testnet.Fault{})
				}
				if command == "finish" {
					n.Binary = next
				}
				n.wantRunning(n.upgrade(exitDone, append(strings.Fields(command), "--without", "certifier-0,certifier-1")...), n.Nodes("certifier")[2:]...)
			}
			check()
		})
	}
}

// Every node still runs, but three seats have withdrawn their consent.
func TestAKilledSwitchThatNoNodeTookIsPlannedAfresh(t *testing.T) {
	n, next := startToUpgrade(t, "--round", "200ms")
	unwilling := n.Nodes("certifier")[:3]
	n.stage(next, n.Nodes("")...)
	for _, command := range []string{"upgrade switch", "roster publish", "operator rotate"} {
		n.upgradeUntil("unshown", "switch")
		for _, seat := range unwilling {
			n.must(os.RemoveAll(filepath.Join(seat.Dir, "programs")))
		}
		if command == "operator rotate" { // with no key, it can ask the nodes only once they have the new one
			n.must(os.Remove(filepath.Join(n.Folder(), "operator", "node.key")))
		}
		out := n.Run(append(strings.Fields(command), "--dir", n.Folder(), "--timeout", "1m")...)
		if !strings.Contains(out.Stdout+out.Stderr, "called off an interrupted change") || (out.Code == exitDone) == (command == "upgrade switch") {
			t.Fatalf("%s: %+v", command, out)
		}
		if release := fmt.Sprint(n.upgrade(exitDone, "status").keys["release"]); strings.Contains(release, "next") {
			t.Fatalf("after %s, the roster names %s", command, release)
		}
		n.spend(exitDone, command, "bob")
		n.stage(next, unwilling...)
	}
}

// A switch is safe only while the nodes are as its command found them.
func TestAKilledSwitchThatNoNodeTookIsCalledOffOnceASeatIsDown(t *testing.T) {
	for _, point := range []string{"committed", "unshown"} {
		t.Run(point, func(t *testing.T) {
			n, next := startToUpgrade(t)
			n.stage(next, n.Nodes("")...)
			n.upgradeUntil(point, "switch")
			n.Nodes("certifier-0")[0].Kill()
			if out := n.Run("roster", "publish", "--dir", n.Folder()); out.Code != exitDone || !strings.Contains(out.Stdout+out.Stderr, "called off an interrupted change") {
				t.Fatalf("an unrelated command made the switch: %+v", out)
			}
			n.spend(exitDone, 0, "bob")
			n.wantRunning(n.upgrade(exitDone, "switch", "--without", "certifier-0"), n.Nodes("aggregator")...)
		})
	}
}
