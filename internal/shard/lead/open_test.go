package lead

import (
	"flag"
	"testing"
	"time"
)

var open = flag.Bool("open", false, "also run the tests of the known issues, which are expected to fail")

func TestOpenALoneGatewayCannotMoveTheLeadAtWill(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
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
