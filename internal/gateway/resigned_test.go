package gateway_test

import (
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// A shard accepts a payment under any of its signatures, and a gateway has only one spend of each state for others to join.
func TestTheRetryOfAnAcceptedSpendIsAnsweredThoughItsPaymentCameUnderOtherSignatures(t *testing.T) {
	for name, clientsLeave := range map[string]bool{"its client waits": false, "its client has left": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
				acceptEverySubmit(n)
				sendEach := func(firstTag uint64) {
					for i := range uint64(3) {
						spend := chaintest.Sign(n.Public().ID, chaintest.Key("owner"), chaintest.Hash("voucher"), chaintest.Hash("bob"), 100+i)
						term.send(&pb.StreamRequest{Tag: firstTag + i, Spend: spend.Append(nil)})
						term.after(moment, outcomes{firstTag + i: accepted})
					}
				}
				sendEach(1)
				if clientsLeave {
					term.conn.Close()
					term = openTerminal(t, n, "")
				}
				n.Do(func() {
					n.Shards[0].Down, n.Shards[1].Down = [3]bool{true, true, true}, [3]bool{true, true, true}
				})
				time.Sleep(6 * time.Second)
				sendEach(11)
			})
		})
	}
}

// acceptEverySubmit has each leader that is up say that a spend has the first place in its log.
func acceptEverySubmit(n *gatewaytest.Network) {
	n.Do(func() {
		n.Lose = func(from, to string, m any) bool {
			submit, ok := m.(*wire.Submit)
			for i, s := range n.Shards {
				if ok && to == roster.AggregatorName(uint16(i), s.Leader) && !s.Down[s.Leader] {
					place := wire.AcceptedBody(proof.Position{Term: s.Term, Index: 1}, 10)
					go n.Arrive(to, from, &wire.Answers{Bulk: wire.Bulk{Data: wire.AppendAnswer(nil, submit.Tags[0], wire.Accepted, place)}})
				}
			}
			return ok
		}
	})
}
