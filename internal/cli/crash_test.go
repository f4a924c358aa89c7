//go:build faults

package cli

import (
	"testing"
)

// Each command is killed at every step in turn, and must end as one change.
func TestChangesSurviveACrashAtEveryStep(t *testing.T) {
	u := newUser(t)
	u.up("--leaves 2000 --gateways 2")
	bound := u.spend(0, 1, 2, "")
	for i, c := range []struct {
		line  string
		steps []string
	}{
		{"split --dir net --shard 0", []string{"staged", "committed", "adopted", "published", "installed", "shown"}},
		{"move --dir net --node aggregator-0-0", []string{"staged", "committed", "adopted", "published", "installed", "retired", "shown"}},
		{"gateway remove --dir net --node gateway-0", []string{"staged", "committed", "adopted", "published", "retired", "shown"}},
	} {
		for _, step := range c.steps {
			u.env = []string{"KEELSTONE_CRASH_AT=" + step}
			if code := u.start("%s", c.line).wait(); code != 137 {
				t.Fatalf("%s exited with %d, before the step %q", c.line, code, step)
			}
		}
		u.env = nil
		u.run(0, "%s", c.line)
		u.want(u.run(0, "roster publish --dir net"), "version", 2+i+min(i, 1)*stepsOfAMove, "missing", []string{})
		u.want(u.spend(0, 1, 2, ""), "round", bound["round"])
		u.spend(0, 3+i, 2, "")
	}
}

func TestRotationSurvivesACrashAtEveryStep(t *testing.T) {
	u := newUser(t)
	u.machines("")
	u.steal()
	u.asThief("move --node aggregator-0-1 --host localhost --at-once", "localhost/aggregator-0-1")
	bound := u.spend(0, 1, 2, "")
	for _, step := range []string{
		"keys-staged", "keys-committed", "switched-node.key", "switched-operator.json", "switched-ca.key", "switched-network.json",
		"trusted", "handed-out", "taken-over", "staged", "committed", "adopted", "published", "evicted",
	} {
		u.env = append(u.env[:1], "KEELSTONE_CRASH_AT="+step)
		if code := u.start("operator rotate --dir net --bring-back aggregator-0-1").wait(); code != 137 {
			t.Fatalf("rotate exited with %d, before the step %q", code, step)
		}
		if step == "handed-out" {
			u.send("*/operator.json")
			u.send("gateway-*/tls.*")
		}
	}
	u.env = u.env[:1]
	u.run(0, "operator rotate --dir net")
	if former := u.load("net/operator").Trust.FormerKeys; len(former) != 1 {
		t.Errorf("one rotation left %d former keys", len(former))
	}
	u.wantReclaimed("far")
	u.want(u.spend(0, 1, 2, ""), "round", bound["round"])
	u.spend(0, 3, 2, "")
}
