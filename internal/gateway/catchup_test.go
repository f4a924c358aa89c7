package gateway_test

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/test/known"
)

// The shard takes the spend into a round, and goes on applying older ones until the deadline has passed.
func TestTheSeatsAreNotAskedForTheProofsOfAShardThatIsCatchingUp(t *testing.T) {
	for _, catchingUp := range []bool{false, true} {
		scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
			const behind = 13
			for range behind {
				n.Certify()
				time.Sleep(time.Second)
			}
			spend, asked := n.SpendIn(128, 255, "voucher"), false
			term.send(spendRequest(1, spend))
			term.after(moment, outcomes{1: accepted})
			n.Do(func() {
				n.Shards[1].Behind = [3]uint64{behind, behind, behind}
				n.Lose = func(from, to string, m any) bool {
					switch m := m.(type) {
					case *wire.Status:
						m.CatchingUp = m.Leader && catchingUp
					case *wire.Carry:
						asked = true
					}
					return tellToAskAgain(from, to, m)
				}
			})
			for range 11 {
				n.Certify()
				term.after(time.Second, nil)
			}
			n.Do(func() {
				if asked == catchingUp {
					t.Fatalf("catching up is %v, and so is whether the seats were asked", catchingUp)
				}
			})
			heal(n)
			n.Do(func() { n.Shards[1].Behind = [3]uint64{} })
			term.after(time.Second, outcomes{1: certified})
		})
	}
}

// The shard says that it is catching up, and its disks fill just before it would have applied the spend's round.
func stopWhileCatchingUp(t *testing.T, others int) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		const behind = 13
		passRounds(n, behind)
		spend := acceptInShardOne(n, term)
		crowd := openTerminal(t, n, "")
		for i := range others {
			crowd.send(spendRequest(uint64(i+1), n.SpendIn(128, 255, i)))
		}
		term.after(moment, nil)
		loseShardOne(n, spend.StateID(), false)
		n.Do(func() { n.Shards[1].Down, n.Shards[1].Behind = [3]bool{}, [3]uint64{behind, behind, behind} })
		alsoLose(n, func(_, _ string, m any) bool {
			if status, ok := m.(*wire.Status); ok {
				status.CatchingUp = status.Leader
			}
			return false
		})
		passRounds(n, 10)
		term.after(1500*time.Millisecond, outcomes{1: certified})
	})
}

func TestAFewOverdueProofsAreSoonAskedOfTheSeatsIfTheirShardStopsCatchingUp(t *testing.T) {
	stopWhileCatchingUp(t, 0)
}

func TestOpenABusyGatewayIsOnTimeThoughAShardStopsWhileItCatchesUp(t *testing.T) {
	known.Skip(t)
	stopWhileCatchingUp(t, 300)
}
