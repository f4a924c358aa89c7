package gateway_test

import (
	"bytes"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
)

// markOnly has leaders say only that spends are marked. It returns a function that sends the acceptances
// that were kept back, and one that counts the spends that leaders have been sent.
func markOnly(n *gatewaytest.Network) (accept func(), submitted func() int) {
	var held []func()
	count := 0
	n.Do(func() {
		n.Lose = func(from, to string, message any) bool {
			switch m := message.(type) {
			case *wire.Submit:
				count += len(m.Tags)
			case *wire.Answers:
				var data []byte
				for a, rest, err := wire.NextAnswer(m.Data); err == nil; a, rest, err = wire.NextAnswer(rest) {
					if a.Kind == wire.Accepted && m.LogEnd == 0 {
						late := &wire.Answers{LogEnd: 1, Bulk: wire.Bulk{Data: wire.AppendAnswer(nil, a.Tag, a.Kind, a.Body)}}
						held, a.Kind = append(held, func() { n.Arrive(from, to, late) }), wire.Marked
					}
					data = wire.AppendAnswer(data, a.Tag, a.Kind, a.Body)
				}
				m.Data = data
			}
			return false
		}
	})
	accept = func() {
		for _, send := range held {
			send()
		}
	}
	return accept, func() (sent int) {
		n.Do(func() { sent = count })
		return sent
	}
}

func TestAMarkedSpendIsNeitherCalledAcceptedNorSentAgainUntilItsLeaderAcceptsIt(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.SpendIn(128, 255, "voucher")
		accept, submitted := markOnly(n)
		term.send(spendRequest(1, spend))
		term.after(moment, nil)
		term.send(spendRequest(2, spend))
		if term.after(3*time.Second, nil); submitted() != 1 {
			t.Fatalf("it is sent %d times", submitted())
		}
		accept()
		term.after(time.Second/4, outcomes{1: accepted, 2: accepted})
		n.Certify()
		term.after(time.Second/2, outcomes{1: certified, 2: certified})
	})
}

// Its last step was certified, or was attested and then missed its round, just before the shard died.
func TestAMarkedSpendOfADeadShardGetsAProofIfTheSeatsHaveOneAndIsOtherwiseUnknown(t *testing.T) {
	for _, want := range []pb.Outcome{certified, expired, unknown} {
		scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
			spend := n.SpendIn(128, 255, "voucher")
			id := spend.StateID()
			markOnly(n)
			term.send(spendRequest(1, spend))
			term.after(moment, nil)
			loseShardOne(n, id, want != certified)
			alsoLose(n, func(_, _ string, m any) bool {
				_, carried := m.(*wire.Carried)
				return carried && want == unknown
			})
			passRounds(n, 10)
			a := term.after(2*time.Second, outcomes{1: want})[1]
			if want == unknown && a.Acceptance != nil || want != unknown && !bytes.Equal(a.Proof, n.Prove(id)) {
				t.Fatalf("the answer is %v", a)
			}
		})
	}
}

// In a pause it gets no step. A retry has been promised nothing, and waits no longer than any unaccepted spend.
func TestAMarkedSpendOutlastsAPause(t *testing.T) {
	scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.SpendIn(128, 255, "voucher")
		markOnly(n)
		term.send(spendRequest(1, spend), spendRequest(2, spend))
		term.after(15*time.Second, outcomes{2: unknown})
		n.Certify()
		term.after(time.Second/2, outcomes{1: certified})
	})
}
