package gateway_test

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// A leader that stands down says "unknown" on the urgent lane, which can overtake its own acceptance.
func TestASpendWhoseAcceptanceIsOvertakenIsNeverRefused(t *testing.T) {
	for _, why := range []wire.Reason{wire.Overloaded, wire.Full, wire.NoQuorum, wire.TooLate} {
		scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
			var leader, gateway string
			var tries []uint64
			n.Do(func() {
				n.Lose = func(from, to string, m any) bool {
					submit, isSubmit := m.(*wire.Submit)
					if isSubmit {
						gateway, leader, tries = from, to, append(tries, submit.Tags[0])
					}
					return isSubmit
				}
			})
			answer := func(try int, kind wire.Kind, body []byte) {
				m := new(wire.Answers)
				n.Do(func() { m.Data = wire.AppendAnswer(nil, tries[try], kind, body) })
				n.Arrive(leader, gateway, m)
			}
			term.send(spendRequest(1, n.SpendIn(128, 255, "voucher")))
			term.after(100*time.Millisecond, nil)
			answer(0, wire.Unknown, nil)
			term.after(200*time.Millisecond, nil)
			answer(1, wire.Refused, []byte{byte(why)})
			term.after(200*time.Millisecond, nil)
			answer(0, wire.Accepted, wire.AcceptedBody(proof.Position{Term: 1, Index: 1000}, 1000))
			term.after(200*time.Millisecond, outcomes{1: accepted})
		})
	}
}
