package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/test/known"
)

func TestOpenARosterThatTheNetworkNeverTakesRetiresNoReplica(t *testing.T) {
	known.Skip(t)
	simulateKills(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		u.killAt("adopted", "move --node aggregator-0-2") // as when another copy's roster of that version wins
		if u.load("net/aggregator-0-2").Retired() {
			t.Error("the replica has retired for good, and every certifier still lists it")
		}
	})
}

func TestOpenARotationFromAnOutdatedFolderKeepsNoNodeFromStarting(t *testing.T) {
	known.Skip(t)
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.machines("")
		u.check(os.CopyFS(u.path("backup"), os.DirFS(u.path("net"))))
		rotate := func() {
			rotation := u.start("operator rotate --dir net --timeout 30s")
			time.Sleep(time.Second) // of the simulated clock, which lets it write every file
			u.send("*/" + config.TrustFile)
			rotation.wait()
		}
		rotate()
		u.check(os.RemoveAll(u.path("net")))
		u.check(os.Rename(u.path("backup"), u.path("net")))
		rotate()
		if _, err := config.Load(u.path("far/127.0.0.1/certifier-0")); err != nil {
			t.Error(err)
		}
	})
}

func TestOpenARotationFromAPlainOldCopyLetsNoRetiredKeyBackIn(t *testing.T) {
	known.Skip(t)
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.machines("--gateways 2")
		u.check(os.CopyFS(u.path("copy"), os.DirFS(u.path("net"))))
		old, _ := u.load("net/operator").Roster.Node("gateway-1")
		folders, _ := filepath.Glob(u.path("far/*/gateway-1"))
		u.run(0, "gateway remove --dir net --node gateway-1")
		u.eventually("it to stop", func() bool { return !pidfile.Held(folders[0] + "/pid") })
		u.check(os.RemoveAll(u.path("net")))
		u.check(os.Rename(u.path("copy"), u.path("net")))

		u.start("operator rotate --dir net --timeout 2s").wait()
		u.send("*/" + config.TrustFile)
		u.start("node %s", folders[0])
		u.start("operator rotate --dir net").wait()
		certifiers, _ := filepath.Glob(u.path("far/*/certifier-0"))
		certifier, err := config.Load(certifiers[0])
		u.check(err)
		if certifier.Roster.Lists(old.Name, old.Key) {
			t.Error("the retired key is listed again")
		}
	})
}
