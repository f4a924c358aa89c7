package lead

import (
	"testing"
	"time"

	"keelstone.example/keelstone/test/known"
)

func TestOpenALoneGatewayCannotMoveTheLeadAtWill(t *testing.T) {
	known.Skip(t)
	l, moves := newLeading(), 0
	bothRest(l)
	loses(Gaps{Gateways: 1, AllGateways: true})(l)
	for l.now < start+time.Minute {
		if why, _, _ := l.run(Work{}, time.Minute); why != Stay {
			moves++
		}
	}
	if moves > 6 {
		t.Errorf("it was ready to yield %d times in a minute, to followers that had fared no better", moves)
	}
}

// Spends are refused while its work is late, and both followers could lead.
func TestOpenALeaderWhoseWorkIsOnlyLateYieldsToFollowersThatRest(t *testing.T) {
	l := newLeading()
	bothRest(l)
	why, _, _ := l.run(Work{Late: true}, 5*time.Second)
	known.Check(t, why != Stay, "it still leads after five rounds of late work")
}
