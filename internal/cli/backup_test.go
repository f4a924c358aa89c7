package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/backup"
	"keelstone.example/keelstone/internal/ops/inspect/inspecttest"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/simhost"
)

// halt ends a node with a signal, and waits until its folder is free.
func (u *user) halt(name string, signal syscall.Signal) {
	u.Helper()
	if simhost.Active() {
		defer u.simulatedNode(name).Wait() // which still writes to its folder once its lock has gone
	}
	u.signal(name, signal)
	pid := u.path("net/" + name + "/pid")
	u.eventually(name+" to end", func() bool {
		pidfile.Sweep(pid) // or `up` would, perhaps while the test copies the folder
		_, err := os.Stat(pid)
		return os.IsNotExist(err)
	})
}

func TestRestoredNodesCatchUpBeforeTheyServe(t *testing.T) {
	u := newUser(t)
	u.up("--leaves 20000")
	u.spend(0, 1, 1, "")
	restored := []string{"aggregator-0-0", "certifier-0", "gateway-0"}
	for _, name := range restored {
		u.want(u.run(0, "backup net/%s --with-keys --out %[1]s.backup", name), "running", true)
		u.want(u.run(0, "check %s.backup", name), "intact", true, "node", name)
	}
	u.run(1, "check net/aggregator-0-0")
	later := u.spend(0, 2, 1, "")
	for _, name := range restored {
		u.halt(name, syscall.SIGKILL)
		u.want(u.run(0, "check net/%s", name), "intact", true)
		u.check(os.RemoveAll(u.path("net/" + name)))
		u.run(0, "restore net/%s --from %[1]s.backup", name)
	}

	// With nobody who holds the later spend, the old copy must not speak for the shard.
	u.halt("aggregator-0-1", syscall.SIGKILL)
	u.halt("aggregator-0-2", syscall.SIGKILL)
	u.run(0, "restore net/aggregator-0-1 --from aggregator-0-0.backup --replace")
	for _, name := range append(restored, "aggregator-0-1") {
		u.start("node net/%s", name)
	}
	u.eventually("the gateway to answer", func() bool { return u.start("status NET --timeout 1s").wait() == 0 })
	u.awaitReady("certifier-0")
	if got := u.node("certifier-0")["round"].(float64); got < later["round"].(float64) {
		t.Fatalf("the certifier is ready at round %v, before %v", got, later["round"])
	}
	lookup := u.start("lookup NET --state-id %s --timeout 3s --json", later["state_id"])
	u.run(1, "lookup NET --state-id %s --timeout 3s", hash(99))
	if lookup.wait() != 1 { // the seats can prove it for some rounds
		var proved object
		u.check(json.Unmarshal([]byte(lookup.Stdout.String()), &proved))
		u.want(proved, "outcome", "spent", "payload", hash(1), "round", later["round"])
	}
	for _, name := range []string{"aggregator-0-0", "aggregator-0-1"} {
		u.eventually(name+" to report", func() bool { return u.node(name)["up"] == true })
		u.want(u.node(name), "ready", false, "leader", false)
	}

	u.start("node net/aggregator-0-2")
	u.awaitReady("aggregator-0-0")
	u.awaitReady("aggregator-0-1")
	u.halt("aggregator-0-2", syscall.SIGTERM)
	u.want(u.spend(3, 2, 2, ""), "payload", hash(1), "round", later["round"])
	u.spend(0, 3, 1, "")
}

func TestAStoppedNetworkComesBackFromItsBackups(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		up := u.up("--replicas 1 --leaves 1000")
		first := u.spend(0, 1, 1, "")
		up.interrupt()
		dirs, err := config.NodeDirs(u.path("net"))
		u.check(err)
		dirs = append(dirs, u.path("net/operator"))
		for _, dir := range dirs {
			u.want(u.run(0, "backup %s --with-keys --out %s.backup", dir, filepath.Base(dir)), "running", false)
		}

		segments, _ := filepath.Glob(u.path("net/aggregator-0-0/data/log/*.seg"))
		segment, err := os.ReadFile(segments[0])
		u.check(err)
		var payload proof.Hash
		u.check(payload.UnmarshalText([]byte(hash(1))))
		inspecttest.Flip(t, segments[0], bytes.Index(segment, payload[:]))
		inspecttest.Flip(t, u.path("net/certifier-1/data/ballot"), 30)
		for node, file := range map[string]string{"aggregator-0-0": filepath.Base(segments[0]), "certifier-1": "data/ballot"} {
			damage := u.run(1, "check net/%s/data", node)["damage"].([]any)
			if len(damage) != 1 || !strings.HasSuffix(damage[0].(object)["file"].(string), file) {
				t.Fatalf("want %s, got %v", file, damage)
			}
		}

		for _, dir := range dirs {
			u.check(os.RemoveAll(dir))
			u.run(0, "restore %s --from %s.backup", dir, filepath.Base(dir))
		}
		up = u.start("up --dir net")
		u.declareRestored("[ac]*")
		up.await("ready")
		u.want(u.spend(3, 1, 2, ""), "round", first["round"])
		u.spend(0, 2, 1, "")
	})
}

// A certifier that rejoins is none of the two faults, so nothing may send its operator to the override.
func TestRestoreSaysWhatTheNodeWaitsFor(t *testing.T) {
	for node, want := range map[string]string{"certifier-0": "five certifiers on intact data", "aggregator-0-0": "caught up from its shard"} {
		r := backup.Restored{Manifest: backup.Manifest{Node: node}}
		if text := describeRestore(r, "net/node"); !strings.HasPrefix(text, "restored net/node ") || !strings.Contains(text, want) || strings.Contains(text, "resume") {
			t.Errorf("for %s, it says: %s", node, text)
		}
	}
}
