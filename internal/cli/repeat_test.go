package cli

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

// interruptChange begins a change on a network whose new nodes nobody starts, and ends its wait.
func (u *user) interruptChange(line string) {
	u.Helper()
	change := u.start("%s --dir net", line)
	u.eventually("the change's folders", func() bool {
		staged, _ := os.ReadDir(u.path("net/operator/staged"))
		return strings.Contains(change.Stdout.String()+change.Stderr.String(), "wrote ") && len(staged) == 0 || change.Done()
	})
	if change.interrupt() == 0 {
		u.Fatalf("%s ended by itself", line)
	}
}

// startNodes runs every node of the network that is not running.
func (u *user) startNodes() {
	u.Helper()
	dirs, err := config.NodeDirs(u.path("net"))
	u.check(err)
	for _, dir := range dirs {
		if !pidfile.Held(filepath.Join(dir, config.PIDFile)) {
			u.start("node %s", dir)
		}
	}
	u.eventually("every node to be ready", func() bool { return u.start("status NET --require all").wait() == 0 })
}

func TestARepeatedSplitIsTheSameSplitWhateverCameBetween(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.run(0, "init --dir net --round 200ms --gateways 2")
		u.startNodes()
		u.interruptChange("split --shard 0")
		u.startNodes()
		u.run(0, "gateway remove --dir net --node gateway-1")

		u.want(u.run(0, "split --dir net --shard 0 --timeout 20s"), "shard", 1, "first", 128)
		u.interruptChange("split --shard 0") // now that it has reported that one, the command makes another
		if splits := u.load("net/operator").Roster.Splits; len(splits) != 2 {
			t.Fatalf("the splits are %v", splits)
		}
	})
}

func TestAMoveThatPublishHasFinishedDoesNotStandForTheNext(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const move = "move --node aggregator-0-2"
		u := newUser(t)
		u.run(0, "init --dir net --round 200ms")
		u.startNodes()
		u.interruptChange(move)
		u.run(0, "roster publish --dir net")
		u.startNodes()
		u.eventually("the learner's promotion", func() bool { return u.run(0, "roster publish --dir net")["version"] == float64(2+stepsOfAMove) })
		u.interruptChange(move)
		if version := u.load("net/operator").Roster.Version; version != 3+stepsOfAMove {
			t.Fatalf("two moves made roster version %d", version)
		}
	})
}

func TestASplitThatWasFinishedInOtherWordsDoesNotStandForTheNext(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.run(0, "init --dir net --round 200ms")
		u.startNodes()
		u.interruptChange("split --shard 0")
		u.startNodes()
		u.run(0, "split --dir net --shard 0 --at 128")
		u.interruptChange("split --shard 0")
		if splits := u.load("net/operator").Roster.Splits; len(splits) != 2 {
			t.Fatalf("the splits are %v", splits)
		}
	})
}

func TestTheArchiveCanBeSetWhileAShardIsLost(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--shards 2 --replicas 1")
		u.halt("aggregator-1-0", syscall.SIGKILL)
		u.run(0, "archive set --dir net --archive %s --timeout 30s", u.path("moved"))
	})
}
