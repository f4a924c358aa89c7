package gateway_test

import (
	"fmt"
	"net/http"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

func inFirstRange(n *gatewaytest.Network, seed uint64) proof.Spend {
	for i := 0; ; i++ {
		if s := n.Spend(fmt.Sprint(seed, "/", i), "bob"); s.StateID()[0] < 64 {
			return s
		}
	}
}

func TestAGatewayRefusesTheShareThatTheLeaderNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		g := n.Start(0, gateway.Config{})
		term := openTerminal(t, n, "")
		tell := func(replica int, share uint16) {
			g.Handle(roster.Node{Name: roster.AggregatorName(0, replica), Role: roster.Aggregator, Index: replica}, &wire.Flooded{Share: share})
			time.Sleep(moment)
		}
		spend := func(tag uint64) { term.send(spendRequest(tag, n.Spend(tag, "bob"))) }

		tell(1, wire.WholeShare) // a follower has no say
		spend(1)
		term.after(moment, outcomes{1: accepted})

		tell(0, wire.WholeShare/2)
		for tag := range uint64(2000) { // of one range, so that one dispatcher draws for them all
			term.send(spendRequest(10+tag, inFirstRange(n, tag)))
		}
		if lost := term.countOverloaded(); lost < 900 || lost > 1100 {
			t.Fatalf("%d of 2,000 were refused", lost)
		}

		// A retry passes, and so does a lookup while the replicas are quick.
		tell(0, wire.WholeShare)
		term.send(spendRequest(6, n.Spend(uint64(1), "bob")), lookupRequest(7, proof.Hash{}))
		term.after(moment, outcomes{6: accepted, 7: proved})

		time.Sleep(time.Second) // the leader has not repeated it
		spend(8)
		term.after(moment, outcomes{8: accepted})
	})
}

// Two copies of a spend are in flight apart, since a forgery was ahead of the first. That one
// is accepted while a follower is asked about the second, which a third has joined.
func TestARetryIsAnsweredThoughTheCopyThatItJoinedWasHeldForAnInquiry(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		var held []func()
		hold := func(from, to string, m any) bool {
			switch m.(type) {
			case *wire.Answers, *wire.Recognized:
				held = append(held, func() { n.Arrive(from, to, m) })
				return true
			}
			return false
		}
		const step = 60 * time.Millisecond
		spend := n.SpendIn(0, 127, "voucher")
		forged := spend
		forged[proof.SpendSize-1] ^= 1
		n.Do(func() { n.Lose = hold })
		term.send(spendRequest(1, forged))
		term.after(step, nil)
		term.send(spendRequest(2, spend))
		term.after(step, nil)
		heal(n)
		held[0]()
		term.after(moment, outcomes{1: refused})

		n.Arrive(roster.AggregatorName(0, 0), roster.GatewayName(0), &wire.Flooded{Share: wire.WholeShare})
		term.after(step, nil)
		n.Do(func() { n.Lose = hold })
		term.send(spendRequest(3, spend), spendRequest(4, spend))
		term.after(step, nil)
		heal(n)
		held[1]()
		term.after(moment, outcomes{2: accepted})
		held[2]()
		term.after(moment, outcomes{3: accepted, 4: accepted})
		n.Certify()
		term.after(moment, outcomes{2: certified, 3: certified, 4: certified})
	})
}

func TestAFollowerThatHasFallenBehindIsNotAskedAboutAcceptedSpends(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		var asked []string
		n.Certify()
		n.Do(func() {
			n.Shards[0].Behind = [3]uint64{0, 1, 0}
			n.Lose = func(_, to string, m any) bool {
				if _, inquiry := m.(*wire.Inquiry); inquiry {
					asked = append(asked, to)
				}
				return false
			}
		})
		n.Arrive(roster.AggregatorName(0, 0), roster.GatewayName(0), &wire.Flooded{Share: wire.WholeShare})
		term.after(2*moment, nil)
		term.send(spendRequest(1, n.SpendIn(0, 127, "voucher")))
		term.after(moment, outcomes{1: refused})
		n.Do(func() {
			if len(asked) != 1 || asked[0] != roster.AggregatorName(0, 2) {
				t.Errorf("it asked %v", asked)
			}
		})
	})
}

func TestARetryPassesWhileTheFollowerThatIsAskedAboutItStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 2)
		g, spend := n.Start(0, gateway.Config{}), n.Spend("voucher", "bob")
		acceptElsewhere(t, n, spend)
		term := openTerminal(t, n, "")
		var stalled string
		n.Do(func() {
			n.Lose = func(_, to string, m any) bool {
				_, inquiry := m.(*wire.Inquiry)
				if inquiry && stalled == "" {
					stalled = to
				}
				return inquiry && to == stalled
			}
		})
		g.Handle(roster.NewNode(roster.Aggregator, 0, 0), &wire.Flooded{Share: wire.WholeShare})
		time.Sleep(moment)
		term.send(spendRequest(1, spend), spendRequest(2, n.Spend("another", "bob")))
		term.after(3*moment, outcomes{1: accepted, 2: refused})
	})
}

// The gateway is so busy that it hears each answer 0.8 s late. Another of its dispatchers has the flood.
func TestARetryPassesAtAGatewayThatIsSlowToHearItsAnswers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 2)
		g, spend := n.Start(0, gateway.Config{}), n.Spend("voucher", "bob")
		acceptElsewhere(t, n, spend)
		term := openTerminal(t, n, "")
		n.Do(func() {
			n.Lose = func(from, _ string, m any) bool {
				_, late := m.(*wire.Recognized)
				if node, _ := roster.ParseName(from); late {
					time.AfterFunc(800*time.Millisecond, func() { g.Handle(node, m) })
				}
				return late
			}
		})
		makeBusy(g)
		for tag := range uint64(40) {
			if tag == 15 {
				term.send(spendRequest(100, spend))
			}
			term.send(lookupRequest(tag, proof.Hash{}))
			time.Sleep(100 * time.Millisecond)
		}
		for a := range term.answers {
			if a.Tag == 100 && a.Outcome != accepted {
				t.Errorf("it is %v", a.Outcome)
			}
			if a.Tag == 100 {
				break
			}
		}
		time.Sleep(2 * time.Second) // the last answers arrive
	})
}

// acceptElsewhere starts a second gateway, and has a spend accepted through it.
func acceptElsewhere(t *testing.T, n *gatewaytest.Network, spend proof.Spend) {
	n.Start(1, gateway.Config{})
	transport := &http.Transport{DialContext: n.Dial, DisableKeepAlives: true}
	post(t, transport, "http://127.0.0.1:7401/keelstone.v1.Gateway/Spend", "", spendJSON(spend, `,"return_accepted":true`))
}

func TestAFollowerThatHasStoppedReadingItsLogIsNotTheLastToBeAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 2)
		g, spend := n.Start(0, gateway.Config{}), n.Spend("taken", "bob")
		acceptElsewhere(t, n, spend)
		term := openTerminal(t, n, "")
		makeBusy(g)
		n.Do(func() {
			n.Lose = func(from, _ string, m any) bool {
				if answer, ok := m.(*wire.Recognized); ok && from != roster.AggregatorName(0, 0) {
					answer.Places, answer.Behind = nil, true
				}
				return false
			}
		})
		term.send(spendRequest(1, spend), spendRequest(2, n.Spend("other", "bob")))
		term.after(moment, outcomes{1: accepted, 2: refused})
	})
}

func TestClientsAreToldToHoldBackOnlyIfEveryShardIsOverloaded(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		n.Do(func() { n.Shards[0].Refusing, n.Shards[1].Refusing = wire.Overloaded, wire.Overloaded })
		for shard, first := range []uint8{0, 128} {
			term.send(spendRequest(1, n.SpendIn(first, first+127, "voucher")))
			if why := term.after(moment, outcomes{1: refused})[1].Failure; why.GatewayBusy != (shard == 1) {
				t.Errorf("after %d shards have refused: %v", shard+1, why)
			}
		}
	})
}
