package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
)

func (u *user) rosterIn(dir string) *roster.Roster {
	u.Helper()
	f, err := operator.LoadAny(u.path(dir))
	u.check(err)
	return f.Roster
}

// refusedWhole requires that a command fails for a reason, and signs no roster.
func (u *user) refusedWhole(reason, format string, a ...any) {
	u.Helper()
	before := u.rosterIn("net").Version
	said := fmt.Sprint(u.run(exitError, format, a...)["error"])
	if _, err := os.Stat(u.path("net/operator/pending")); err == nil || !strings.Contains(said, reason) || u.rosterIn("net").Version != before {
		u.Fatalf("want a refusal that says %q and changes nothing, and got: %s", reason, said)
	}
}

func TestChangesKeepANetworkSafeFromAnyOneSite(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.run(exitError, "init --dir net --sites a,b,c")
		u.up("--sites a,b,c,D")
		u.run(0, "split --dir net --shard 0")
		u.run(0, "grow --dir net --shard 1")
		u.run(0, "gateway add --dir net")
		u.refusedWhole("would stop shard 2", "split --dir net --shard 1 --replicas 1")
		crowded := u.rosterIn("net").Replicas(0)[0].Site
		u.refusedWhole("losing site "+crowded+" would stop", "move --dir net --node aggregator-0-1 --site %s", crowded)
		u.run(0, "move --dir net --node aggregator-0-1")
		if r := u.rosterIn("net"); len(r.Sites()) != 4 || setup.SiteRisks(r) != nil {
			t.Fatalf("the sites are %v, and the risks %q", r.Sites(), setup.SiteRisks(r))
		}
		u.run(0, "move --dir net --node aggregator-0-1 --site %s --allow-fragile", crowded)
		if risks := setup.SiteRisks(u.rosterIn("net")); len(risks) != 1 {
			t.Fatalf("the risks are %q", risks)
		}
	})
}

func (u *user) startFourMachines() {
	var machines []*process
	for i := 2; i <= 5; i++ {
		machines = append(machines, u.start("node net/127.0.0.%d", i))
	}
	for _, machine := range machines {
		machine.await("ready")
	}
	u.awaitReady("gateway-0")
}

func TestARunningNetworkIsGivenItsSites(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		write := func(text string) { u.check(os.WriteFile(u.path("hosts"), []byte(text), 0o644)) }
		write("127.0.0.2\n127.0.0.3\n127.0.0.4\n127.0.0.5\n")
		u.run(0, "init --dir net --hosts hosts --archive none --round 200ms")
		u.startFourMachines()
		u.refusedWhole("has no sites yet", "gateway add --dir net --host 127.0.0.6 --site east")
		write("127.0.0.2 site=north\n")
		u.refusedWhole("has no site for 127.0.0.3", "sites set --dir net --hosts hosts")
		write("\ufeff127.0.0.2 site=North \r\n127.0.0.3\tsite=south\r\n127.0.0.4 site=east\r\n127.0.0.5 site=west")
		for range 2 {
			u.run(0, "sites set --dir net --hosts hosts")
			if r := u.rosterIn("net/127.0.0.2/aggregator-0-0"); r.Version != 2 || fmt.Sprint(r.Sites()) != "[east north south west]" {
				t.Fatalf("a node has version %d, with the sites %v", r.Version, r.Sites())
			}
		}
		u.want(u.node("aggregator-0-0"), "site", "north")
		u.refusedWhole("127.0.0.6 has no site", "gateway add --dir net --host 127.0.0.6")
		u.refusedWhole("would stop the committee", "certifier replace --dir net --seat 3 --host 127.0.0.3")
	})
}
