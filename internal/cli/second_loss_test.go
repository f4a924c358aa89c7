package cli

import (
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

func TestTheSameWordsReplaceASuccessorThatIsLostInTurn(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		const name = "aggregator-0-2"
		u := newUser(t)
		u.up("--round 1s")
		for _, line := range []string{"move --node " + name, "move --at-once --node " + name, "replace --node " + name} {
			for _, seenToWork := range []bool{false, true} {
				u.halt(name, syscall.SIGKILL)
				u.killAt("shown", line)
				if seenToWork {
					u.otherChange()
				}
				u.halt(name, syscall.SIGKILL)
				if !seenToWork {
					u.check(os.RemoveAll(u.path("net/" + name)))
				}
				u.run(0, "%s --dir net --timeout 20s", line)
			}
		}
	})
}

// Nothing tells a successor that is lost from one that has yet to be started.
func TestARepeatSaysThatItIsOneAndNamesTheCommandForASecondLoss(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		const name = "aggregator-0-2"
		u := newUser(t)
		u.up("--round 1s")
		u.halt(name, syscall.SIGKILL)
		u.killAt("shown", "replace --node "+name)
		u.halt(name, syscall.SIGKILL)

		repeat := u.start("replace --dir net --node %s --timeout 2s", name)
		repeat.wait()
		advice := regexp.MustCompile("(?s)makes no new one.*?`keelstone (.*?)`").FindStringSubmatch(repeat.Stdout.String())
		if advice == nil || u.rosterVersion() != 2 {
			t.Fatalf("at roster version %d, it says: %s", u.rosterVersion(), &repeat.Stdout)
		}
		u.killAt("shown", advice[1])
		last := u.start("%s", advice[1])
		if last.wait() != 0 || u.rosterVersion() != 3 || !strings.Contains(last.Stdout.String(), "already ended") {
			t.Fatalf("at roster version %d, it says: %s", u.rosterVersion(), &last.Stdout)
		}
	})
}

func TestASuccessorThatAwaitsApprovalIsNotTakenForLost(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const line = "replace --dir net --node certifier-3"
		u := newUser(t)
		u.up("--round 1s")
		u.halt("certifier-3", syscall.SIGKILL)
		u.wantRefusal("stopped waiting", "%s --timeout 2s", line)
		u.want(u.run(0, "roster publish --dir net"), "missing", []string{"certifier-3"}) // the lost one, until then
		u.want(u.run(0, "roster show --dir net"), "awaiting_approval", []string{"certifier-3"})
		u.otherChange()
		if next := u.wantSaid(u.run(exitError, "%s --timeout 2s", line), "the new certifier-3 runs"); next != line {
			t.Errorf("it is to be finished with %q", next)
		}
		u.halt("aggregator-0-2", syscall.SIGKILL)
		u.wantRefusal("not lost", "%s,aggregator-0-2 --timeout 2s", line)
		u.want(u.run(0, "roster show --dir net"), "version", 2)
	})
}

// Earlier releases kept only the pending change, and a list of splits.
func TestChangesThatAnEarlierReleaseLeftUnfinishedAreMadeOnce(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		u.killAt("shown", "split --shard 0 --replicas 1")
		u.halt("aggregator-0-2", syscall.SIGKILL)
		u.killAt("adopted", "move --node aggregator-0-2 --at-once")
		u.asEarlierRelease("move aggregator-0-2 to ")
		u.writeText("net/operator/unreported-splits.json", `{"version": 1, "shards": {"split 0 at 0": 1}}`)

		u.run(0, "move --dir net --node aggregator-0-2")
		u.want(u.run(0, "split --dir net --shard 0"), "shard", 1)
		u.want(u.run(0, "roster show --dir net"), "version", 3)
	})
}
