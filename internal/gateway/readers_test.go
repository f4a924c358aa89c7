package gateway_test

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// watchLookups returns a function that checks who has been sent lookups since it
// was last called. Those sent to deaf are lost.
func watchLookups(t *testing.T, n *gatewaytest.Network, deaf string) func(want ...string) {
	var asked []string
	n.Do(func() {
		n.Lose = func(_, to string, m any) bool {
			_, is := m.(*wire.Lookup)
			if is {
				asked = append(asked, to)
			}
			return is && to == deaf
		}
	})
	return func(want ...string) {
		t.Helper()
		var got []string
		n.Do(func() { got, asked = asked, nil })
		if !slices.Equal(got, want) {
			t.Fatalf("asked %v, want %v", got, want)
		}
	}
}

func TestLookupsGoToAFollowerThatHasTheNewestRound(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		asked := watchLookups(t, n, "")
		for behind, want := range map[[3]uint64]string{
			{0, 0, 0}: "aggregator-0-1",
			{0, 1, 0}: "aggregator-0-2",
			{0, 1, 1}: "aggregator-0-0",
			{1, 1, 1}: "aggregator-0-0", // the leader will be first
			{1, 1, 0}: "aggregator-0-2",
		} {
			n.Do(func() { n.Shards[0].Behind = behind })
			term.send(lookupRequest(1, proof.Hash{}))
			term.after(moment, outcomes{1: proved})
			asked(want)
		}
	})
}

func TestASlowReplicaLosesItsShareOfLookups(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		asked := watchLookups(t, n, "aggregator-0-1")
		term.send(lookupRequest(1, proof.Hash{}))
		term.after(moment, nil)
		for range 2 {
			term.send(lookupRequest(2, proof.Hash{}))
			term.after(moment, outcomes{2: proved})
		}
		asked("aggregator-0-1", "aggregator-0-2", "aggregator-0-2")

		n.Do(func() { n.Shards[0].Down[1] = true })
		n.Disconnect("aggregator-0-1")
		term.after(0, outcomes{1: proved})
	})
}

func TestASilentLeaderIsAskedNothingOnceAnotherLeads(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		term.send(spendRequest(1, n.SpendIn(0, 127, "voucher")))
		term.after(moment, outcomes{1: accepted})
		n.Do(func() { n.Shards[0].Behind = [3]uint64{0, 1, 1} })
		term.after(moment, nil)
		n.Do(func() { n.Shards[0].Down[0] = true })
		term.send(lookupRequest(2, proof.Hash{}))
		term.after(moment, nil)

		n.Elect(0, 2)
		term.after(moment, outcomes{2: proved})
		n.Certify()
		term.after(moment, outcomes{1: certified})
	})
}

func TestALookupThatIsLostGoesToAnotherReplica(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		watchLookups(t, n, "aggregator-0-1")
		term.send(lookupRequest(1, proof.Hash{}))
		term.after(2500*time.Millisecond, outcomes{1: proved})
	})
}

func TestConsistencyToARoundThatNoReplicaHasYet(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, _ *terminal) {
		setBehind := func(rounds uint64) {
			n.Do(func() {
				for _, s := range n.Shards {
					s.Behind = [3]uint64{rounds, rounds, rounds}
				}
			})
		}
		wantStatus := func(want int) {
			t.Helper()
			status, body := post(t, &http.Transport{DialContext: n.Dial}, base+"Consistency", "", `{"from":0,"to":2}`)
			if status != want {
				t.Fatalf("got %d %s, want %d", status, body, want)
			}
		}
		setBehind(1)
		n.Certify()
		time.Sleep(moment)
		wantStatus(http.StatusServiceUnavailable) // it does not wait for ever
		time.AfterFunc(300*time.Millisecond, func() { setBehind(0) })
		wantStatus(http.StatusOK)
	})
}

func TestOnlyWhatASlowShardHasPassedOverIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		g := n.Start(0, gateway.Config{})
		term, sent := openTerminal(t, n, ""), 0
		const lookups, lostOne = 40, 1
		n.Do(func() {
			n.Lose = func(_, _ string, m any) bool {
				switch m := m.(type) {
				case *wire.Lookup:
					sent++
					return sent == lostOne
				case *wire.Answers: // each is later than the last, by up to 3 s
					delay := time.Duration(min(sent, 30)) * 100 * time.Millisecond
					time.AfterFunc(delay, func() { g.Handle(roster.Node{Role: roster.Aggregator}, m) })
					return true
				}
				return false
			}
		})
		for tag := range uint64(lookups) {
			term.send(lookupRequest(tag, proof.Hash{byte(tag)}))
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(5 * time.Second)
		n.Do(func() {
			if sent != lookups+1 {
				t.Errorf("%d lookups were sent for %d, of which one was lost", sent, lookups)
			}
		})
	})
}
