//go:build faults

package cli

import (
	"syscall"
	"testing"
)

func TestReplaceSurvivesACrashAtEveryStep(t *testing.T) {
	u := newUser(t)
	u.up("--gateways 2 --round 1s")
	bound := u.spend(0, 1, 2, "")
	line := "replace --dir net"
	for _, name := range []string{"certifier-6", "aggregator-0-2", "gateway-1"} {
		u.signal(name, syscall.SIGKILL)
		line += " --node " + name
	}
	for _, step := range []string{"staged", "committed", "adopted", "published", "retired", "retired", "installed", "installed", "retired", "installed", "shown"} {
		if u.env = nil; step == "shown" {
			u.run(0, "certifier approve --seat 6 --address %s net/certifier-0 net/certifier-1 net/certifier-2 net/certifier-3 net/certifier-4",
				u.load("net/certifier-6").Self().Address)
		}
		u.env = []string{"KEELSTONE_CRASH_AT=" + step}
		if code := u.start("%s", line).wait(); code != 137 {
			t.Fatalf("it exited with %d, before the step %q", code, step)
		}
	}
	u.env = nil
	u.run(0, "%s", line)
	u.want(u.run(0, "roster publish --dir net"), "version", 3, "missing", []string{})
	u.want(u.spend(0, 1, 2, "--gateway "+u.publicFile().Gateways[1]), "round", bound["round"])
}
