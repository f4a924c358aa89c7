package cli

import (
	"syscall"
	"testing"
)

// With three seats' checkers lost, no spend can be certified, and so no replica is ready.
func TestWhatPausesAShardIsReplacedDuringThePause(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--checkers 1 --round 1s --archive " + u.path("archive"))
		bound := u.spend(0, 1, 1, "")
		u.awaitArchive("current")
		r, line := u.load("net/operator").Roster, "replace --dir net --node aggregator-0-2"
		u.halt("aggregator-0-2", syscall.SIGKILL)
		for seat := range 3 {
			u.halt(r.Checkers(seat)[0].Name, syscall.SIGKILL)
			line += "," + r.Checkers(seat)[0].Name
		}
		u.eventually("the pause", func() bool {
			return u.node("aggregator-0-0")["ready"] == false && u.node("aggregator-0-1")["ready"] == false
		})
		u.wantRefusal("not lost", "replace --dir net --node aggregator-0-1")

		replace := u.start("%s", line).await("The old nodes are shut out")
		for seat := range 3 {
			u.run(0, "checker approve net/certifier-%d net/%s", seat, r.Checkers(seat)[0].Name)
		}
		u.want(object{"exit": replace.wait()}, "exit", 0)
		u.want(u.spend(3, 1, 2, ""), "round", bound["round"])
		u.spend(0, 2, 1, "")
	})
}
