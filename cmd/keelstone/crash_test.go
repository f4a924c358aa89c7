//go:build faults

package main

import "testing"

// Each command is killed at every step in turn, and must end as one change.
func TestChangesSurviveACrashAtEveryStep(t *testing.T) {
	u := newUser(t)
	u.up("--leaves 2000")
	bound := u.spend(0, 1, 2, "")
	for i, c := range []struct {
		line  string
		steps []string
	}{
		{"split --dir net --shard 0", []string{"staged", "committed", "adopted", "published", "installed", "shown"}},
		{"move --dir net --node aggregator-0-0", []string{"staged", "committed", "adopted", "published", "retired", "installed", "shown"}},
	} {
		for _, step := range c.steps {
			u.env = []string{"KEELSTONE_CRASH_AT=" + step}
			if code := u.start("%s", c.line).wait(); code != 137 {
				t.Fatalf("%s exited with %d, before the step %q", c.line, code, step)
			}
		}
		u.env = nil
		u.run(0, "%s", c.line)
		u.want(u.run(0, "roster publish --dir net"), "version", 2+i, "missing", []string{})
		u.want(u.spend(0, 1, 2, ""), "round", bound["round"])
		u.spend(0, 3+i, 2, "")
	}
}
