package gateway_test

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
)

// The spend's last try is refused just before its ten seconds end. If its shard then loses its leader, the follower
// that is asked says nothing. The waits for a next try, for that follower and for the next look must not add up.
func TestAnUnacceptedSpendEndsOnTimeWhateverItWasWaitingFor(t *testing.T) {
	unacceptedSpendEnds(t, 0)
	unacceptedSpendEnds(t, 500*time.Millisecond)
}

// followersTime is zero if the shard keeps its leader.
func unacceptedSpendEnds(t *testing.T, followersTime time.Duration) {
	const life, sweep = 10 * time.Second, 50 * time.Millisecond
	for before := 10 * time.Millisecond; before < 500*time.Millisecond; before += 70 * time.Millisecond {
		scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
			var leader, gateway string
			var lastTry uint64
			n.Do(func() {
				n.Lose = func(from, to string, m any) bool {
					submit, isSubmit := m.(*wire.Submit)
					if isSubmit {
						gateway, leader, lastTry = from, to, submit.Tags[0]
					}
					_, isLookup := m.(*wire.Lookup)
					return isSubmit || isLookup
				}
			})
			n.Every(time.Second, n.Certify)
			term.send(spendRequest(1, n.SpendIn(128, 255, "voucher")))
			term.after(life-before, nil)
			refusal := new(wire.Answers)
			n.Do(func() { refusal.Data = wire.AppendAnswer(nil, lastTry, wire.Refused, []byte{byte(wire.NoQuorum)}) })
			n.Arrive(leader, gateway, refusal)
			if followersTime > 0 {
				n.Elect(1, gatewaytest.NoLeader)
			}
			term.after(before+followersTime+3*sweep, outcomes{1: unknown})
		})
	}
}
