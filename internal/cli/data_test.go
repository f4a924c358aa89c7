package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/ops/inspect/inspecttest"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

// refused runs a command that must fail, and say why.
func (u *user) refused(why, format string, a ...any) {
	u.Helper()
	if p := u.start(format, a...); p.wait() != 1 || !strings.Contains(p.Stderr.String(), why) {
		u.Fatalf("%s: want a refusal with %q, got %s", p.line, why, &p.Stderr)
	}
}

func TestANodeRefusesAnothersDataAndChangesNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		up := u.up("--shards 2")
		u.spend(0, 1, 101, "")
		up.interrupt()
		u.run(0, "init --dir other --shards 2")
		u.run(0, "backup net/aggregator-0-0 --out replica.backup")
		network := fmt.Sprint(u.run(0, "check replica.backup")["network"])

		on := func(node, disk string, try func()) {
			own, lent := u.path(node+"/data"), u.path("net/"+disk+"/data")
			u.check(os.Rename(own, own+".own"))
			u.check(os.Symlink(lent, own))
			before := inspecttest.Digest(t, lent)
			try()
			if inspecttest.Digest(t, lent) != before {
				u.Fatalf("%s changed the data of %s", node, disk)
			}
			u.check(os.Remove(own))
			u.check(os.Rename(own+".own", own))
		}
		on("net/aggregator-0-0", "aggregator-0-1", func() {
			for _, line := range []string{"node %s", "check %s", "backup %s --out wrong.backup", "restore %s --from replica.backup --replace"} {
				u.refused("is the data of aggregator-0-1,", line, "net/aggregator-0-0")
			}
		})
		cases := []struct{ node, disk, named, unnamed string }{
			{"net/aggregator-0-0", "aggregator-1-0", "aggregator-1-0,", "a replica of shard 1,"},
			{"net/aggregator-1-0", "aggregator-0-0", "aggregator-0-0,", "a replica of shard 0,"},
			{"net/aggregator-0-0", "certifier-0", "certifier-0,", "a certifier,"},
			{"net/certifier-0", "certifier-1", "certifier-1,", "a certifier with another key,"},
			{"net/gateway-0", "aggregator-0-0", "aggregator-0-0,", "a replica,"},
			{"other/certifier-0", "certifier-0", "certifier-0 of network " + network, "a certifier of network " + network},
			{"other/aggregator-0-0", "aggregator-0-0", "aggregator-0-0 of network " + network, "a replica of network " + network},
		}
		for _, c := range cases {
			on(c.node, c.disk, func() { u.refused("is the data of "+c.named, "node %s", c.node) })
		}

		owners, err := filepath.Glob(u.path("net/*/data/owner.*"))
		u.check(err)
		chains, err := filepath.Glob(u.path("net/*/data/chain.json"))
		u.check(err)
		for _, name := range append(owners, chains...) { // as earlier releases left them
			u.check(os.Remove(name))
		}
		for _, c := range cases {
			on(c.node, c.disk, func() { u.refused("is the data of "+c.unnamed, "node %s", c.node) })
		}
		u.start("up --dir net").await("ready")
		if adopted, _ := filepath.Glob(u.path("net/*/data/owner.*")); len(adopted) != 14 {
			u.Fatalf("of 14 nodes, these adopted their own data: %q", adopted)
		}
	})
}

func TestTwoProcessesNeverShareADataFolder(t *testing.T) {
	u := newUser(t)
	u.run(0, "init --dir net --replicas 1")
	u.run(0, "backup net/certifier-0 --out certifier.backup")
	u.check(os.CopyFS(u.path("twin"), os.DirFS(u.path("net/certifier-0"))))
	u.check(os.Remove(u.path("twin/data")))
	u.check(os.Symlink(u.path("net/certifier-0/data"), u.path("twin/data")))
	u.start("node net/certifier-0")
	u.eventually("the first to run", func() bool {
		owners, _ := filepath.Glob(u.path("twin/data/owner.*"))
		return len(owners) > 0 && pidfile.Held(u.path("net/certifier-0/pid"))
	})
	for _, line := range []string{"node twin", "backup twin --out twin.backup", "restore twin --from certifier.backup --replace"} {
		u.refused("another process is using", "%s", line)
	}
}

func TestAReplicaThatLostItsDiskGivesNoBackup(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		up := u.up("--replicas 1")
		u.spend(0, 1, 101, "")
		u.eventually("the replica to have run", func() bool { _, err := os.Stat(u.path("net/aggregator-0-0/has-run")); return err == nil })
		up.interrupt()
		u.check(os.RemoveAll(u.path("net/aggregator-0-0/data")))
		const backup = "backup net/aggregator-0-0 --out empty.backup"
		u.refused("holds no round", backup)

		up = u.start("up --dir net")
		u.declareEmptied("aggregator-0-0")
		u.eventually("the replica to say that it is behind", func() bool {
			p := u.start("status NET --json --timeout 1s")
			p.wait()
			return strings.Contains(p.Stdout.String(), "this replica has reached only")
		})
		u.refused("no good copy", backup)
		up.interrupt()
		u.refused("no backup was made", backup)
	})
}

func TestAReplicaThatWasDeployedAfreshGivesNoBackup(t *testing.T) {
	u := newUser(t)
	u.run(0, "init --dir net --replicas 1")
	u.refused("holds no round", "backup net/aggregator-0-0 --out empty.backup")
	u.run(0, "backup net/aggregator-0-0 --with-keys --out keys.backup")
}
