package cli

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestARotationFinishesAKilledReplacementOfAGateway(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		const line, folder = "replace --node gateway-1 --hosts hosts", "net/localhost/gateway-1"
		u := newUser(t)
		u.writeText("hosts", "localhost\n")
		u.run(0, "init --dir net --hosts hosts --archive none --gateways 2 --replicas 1")
		u.start("node net/localhost").await("ready")
		u.halt("localhost/gateway-1", syscall.SIGKILL)
		u.killAt("adopted", line)
		u.wantRefusal("roster publish", "gateway renew --dir net --node gateway-1")

		u.run(0, "operator rotate --dir net")
		u.run(0, "%s --dir net", line)
		if successor := u.load(folder); u.rosterVersion() != 3 || !successor.ListedIn(u.load("net/operator").Roster) {
			t.Fatalf("the roster has version %d, or does not list %s", u.rosterVersion(), folder)
		}
	})
}

func TestReplacedNodesStopThoughTheyHaveMissedARotation(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		names := []string{"certifier-3", "aggregator-0-2"}
		for _, name := range names {
			u.halt(name, syscall.SIGKILL)
			u.check(os.CopyFS(u.path("old/"+name), os.DirFS(u.path("net/"+name))))
		}
		u.wantRefusal("stopped waiting", "replace --dir net --node %s --timeout 2s", strings.Join(names, ","))
		u.run(0, "certifier approve --seat 3 --address %s %s", u.load("net/certifier-3").Self().Address, fiveApprovers)
		u.awaitReady("certifier-3")
		u.run(0, "operator rotate --dir net")
		for _, name := range names {
			u.wantRetired("old/" + name)
		}

		// Their own rosters still list them, which is no reason to start them again.
		u.copyFile("net/network.json", "old/network.json")
		machine := u.start("node old").await(names[0] + " was moved")
		time.Sleep(3 * time.Second)
		if said := machine.Stdout.String(); strings.Count(said, names[0]+" was moved") != 1 {
			t.Fatalf("the old machine says: %s", said)
		}
	})
}
