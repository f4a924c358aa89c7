//go:build faults

package cli

import (
	"syscall"
	"testing"
)

func (u *user) crashCancelAt(steps ...string) {
	u.Helper()
	for _, step := range steps {
		u.env = []string{"KEELSTONE_CRASH_AT=" + step}
		if code := u.start(cancelSeat3).wait(); code != 137 {
			u.Fatalf("the command exited with %d, before the step %q", code, step)
		}
	}
	u.env = nil
}

func TestACancellationSurvivesACrashAtEveryStep(t *testing.T) {
	u := newUser(t)
	u.up("")
	sitting := u.firstCommittee()[3]
	u.beginReplacement()
	u.halt("certifier-6", syscall.SIGTERM)
	u.crashCancelAt("staged", "committed", "adopted", "published", "retired", "returned", "shown")
	u.want(u.run(0, cancelSeat3), "public_key", sitting, "epoch", 0)
	u.want(u.run(0, "roster publish --dir net"), "version", 3)
	u.spend(0, 1, 1, "")
}

// The cancellation is signed, and the handover is certified before any node hears of it.
func TestAHandoverThatOvertakesItsCancellationStands(t *testing.T) {
	u := newUser(t)
	u.up("")
	newcomer := u.beginReplacement()
	u.crashCancelAt("committed")
	u.seatNewcomer()
	u.eventually("the handover", func() bool { return u.run(0, "status NET")["epoch"] == 1.0 })

	u.run(1, cancelSeat3)
	if listed := u.load("net/operator").Roster.Committee()[3]; listed != newcomer || len(u.publicFile().Handovers) != 1 {
		t.Fatalf("the roster gives seat 3 to %s, or network.json lacks the handover", listed)
	}
	u.awaitReady("certifier-3")
	u.halt("certifier-5", syscall.SIGTERM) // so that no round is certified without the newcomer
	u.halt("certifier-6", syscall.SIGTERM)
	u.spend(0, 1, 1, "")
}
