package e2e

import (
	"errors"
	"os"
	"path/filepath"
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
	for _, replica := range replicas {
		replica.Start()
	}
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
}
