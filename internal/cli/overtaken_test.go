package cli

import (
	"os"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/ops/operator"
)

func TestAChangeThatAnotherCopyOvertakesTwiceIsCalledOff(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		u.steal()
		planned, overtaken := make(chan struct{}), make(chan struct{})
		usual := operator.CrashPoint
		operator.CrashPoint = func(step string) {
			if step == "committed" {
				operator.CrashPoint = usual
				close(planned)
				<-overtaken
			}
		}
		late := u.start("move --dir thief --node aggregator-0-1 --timeout 30s")
		<-planned
		u.run(0, "checker add --dir net --seat 1")
		u.run(0, "checker add --dir net --seat 2")
		close(overtaken)
		if late.wait() != exitError || u.load("net/aggregator-0-1").Retired() {
			t.Fatal("the late move has retired its replica")
		}
		u.run(0, "checker add --dir thief --seat 0")
	})
}

// The second run has a copy of the folder, so that the first one's request can reach the seats only once the second has planned.
func TestARerunThatTimesOutSaysThatTheEarlierRunsChangeWasMade(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		reached, usual := make(chan chan struct{}), operator.CrashPoint
		operator.CrashPoint = func(step string) {
			if goOn := make(chan struct{}); step == "unshown" {
				reached <- goOn
				<-goOn
			}
		}
		const move = "move --dir %s --node aggregator-0-1 --timeout %s"
		first := u.start(move, "net", "2m")
		firstGoesOn := <-reached
		u.check(os.Mkdir(u.path("thief"), 0o700))
		u.copyAll("net/operator", "thief/operator")
		second := u.start(move, "thief", "5s")
		secondGoesOn := <-reached
		operator.CrashPoint = usual
		close(firstGoesOn)
		u.eventually("the first run's roster", func() bool { return u.inForce().Version > 1 })
		time.Sleep(5 * time.Second)
		close(secondGoesOn)
		second.wait()
		if said := second.Stderr.String(); !strings.Contains(said, "roster version 2") || strings.Contains(said, "as it was") {
			t.Errorf("it says:\n%s", said)
		}
		first.wait()
	})
}
