package gateway_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// No leader can be elected while rounds are paused.
func TestFollowersProveRepeatsAndRivalsWhileTheirShardHasNoLeader(t *testing.T) {
	followersProveRepeats(t, 0)
}

// With no leader, nobody sends them the entries that they lack.
func TestFollowersThatAreBehindProveRepeatsAndRivals(t *testing.T) { followersProveRepeats(t, 3) }

func followersProveRepeats(t *testing.T, behind uint64) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.Spend("voucher", "first")
		term.send(spendRequest(1, spend))
		term.after(moment, outcomes{1: accepted})
		n.Certify()
		term.after(time.Second, outcomes{1: certified})
		passRounds(n, 10) // so that the seats have no receipt of it
		n.Do(func() {
			for _, s := range n.Shards {
				s.Leader, s.Behind = gatewaytest.NoLeader, [3]uint64{behind, behind, behind}
			}
			n.Lose = func(_, _ string, m any) bool { // as a replica that has fallen behind its log answers no other
				lookup, is := m.(*wire.Lookup)
				return is && !lookup.Stranded
			}
		})
		time.Sleep(5 * time.Second)
		forged := spend
		forged[proof.SpendSignatureOffset] ^= 1
		term.send(spendRequest(2, spend), spendRequest(3, n.Spend("voucher", "rival")), spendRequest(4, n.Spend("new", "first")), spendRequest(5, forged))
		term.after(time.Second, outcomes{2: certified, 3: conflict, 4: refused, 5: refused})
	})
}

// On waking it has heard no node for a long time, as it has yet to read what they sent.
func TestAGatewayThatWakesFromAStallListensBeforeItGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stall = 8 * time.Second
		var stalls atomic.Bool
		n := gatewaytest.New(t, 1, 1)
		n.Sending = func(m any) {
			if _, submit := m.(*wire.Submit); submit && stalls.Swap(false) {
				time.Sleep(stall)
			}
		}
		n.Start(0, gateway.Config{})
		n.Every(time.Second, n.Certify)
		time.Sleep(2*time.Second + moment)
		term := openTerminal(t, n, "")
		term.send(spendRequest(1, n.Spend("voucher", "first")))
		term.after(moment, outcomes{1: accepted})

		stalls.Store(true)
		n.Do(func() { n.Lose = func(_, to string, _ any) bool { return to == "gateway-0" } })
		term.send(spendRequest(2, n.Spend("voucher", "rival"))) // which has the same dispatcher
		time.Sleep(stall + moment)
		heal(n)
		time.Sleep(3 * time.Second)
		for a := range term.answers {
			if a.Tag != 1 {
				continue
			}
			if a.Outcome != certified {
				t.Fatalf("a certified spend ends as %v", a.Outcome)
			}
			return
		}
	})
}
