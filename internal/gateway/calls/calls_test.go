package calls

import (
	"runtime"
	"testing"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/conns"
	"keelstone.example/keelstone/internal/gateway/conns/connstest"
	"keelstone.example/keelstone/internal/gateway/dispatch"
)

func TestOtherWorkNeverQueuesBehindAllOfARoundsAnswers(t *testing.T) {
	const clients = 20_000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // a scheduler's groups are sized by the cores
	scheduler := conns.NewScheduler()
	enter := func(int) func() {
		c := &call{from: new(access.Caller), scheduler: scheduler, replies: make(chan dispatch.Reply, 1)}
		c.Deliver(0, dispatch.Reply{Outcome: pb.Outcome_OUTCOME_CERTIFIED, Accepted: dispatch.Acceptance{Deadline: 1}}, clock.Now(), 0)
		return func() { <-c.replies }
	}
	if most := connstest.Overtakers(t, clients, enter); most > clients/20 {
		t.Errorf("%d ran at once", most)
	}
}
