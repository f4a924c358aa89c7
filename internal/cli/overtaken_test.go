package cli

import (
	"testing"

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
