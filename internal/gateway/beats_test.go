package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/beat"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
)

// submitted is a message of spends, with the time that was left until its leader's next beat.
type submitted struct {
	*wire.Submit
	early time.Duration
}

// keepBeats has the leaders name a cut-off once a second, and returns just after one.
func keepBeats(n *gatewaytest.Network) *[]submitted {
	began, grid, got := time.Now(), beat.Grid{Round: time.Second}, new([]submitted)
	n.Do(func() {
		n.Lose = func(_, _ string, message any) bool {
			switch now := time.Since(began); m := message.(type) {
			case *wire.PollAnswer:
				m.ToCutOff = grid.ToCutOff(now)
			case *wire.Submit:
				next, _ := grid.Next(now)
				*got = append(*got, submitted{m, next - now})
			}
			return false
		}
	})
	time.Sleep(time.Second)
	return got
}

func TestSpendsLeaveJustBeforeTheirLeadersBeats(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		got := keepBeats(n)
		for tag := range uint64(498) { // too few to fill a batch in any gap
			term.send(spendRequest(tag, inFirstRange(n, tag)))
			time.Sleep(2 * time.Millisecond)
		}
		time.Sleep(4 * time.Millisecond)
		n.Do(func() {
			spends := 0
			for _, m := range *got {
				if spends += len(m.Tags); m.early < time.Millisecond || m.early > 16*time.Millisecond {
					t.Errorf("%d spends left %v before a beat", len(m.Tags), m.early)
				}
			}
			if len(*got) != 9 || spends != 498 {
				t.Errorf("%d messages had brought %d spends by the cut-off", len(*got), spends)
			}
		})
	})
}

func TestAFullBatchAndAWaitingCallerWaitForNoBeat(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		transport := &http.Transport{DialContext: n.Dial}
		defer transport.CloseIdleConnections()
		got, began := keepBeats(n), time.Now()
		post(t, transport, base+"Spend", "", spendJSON(n.Spend("voucher", "bob"), `,"return_accepted":true`))
		for tag := range uint64(128) {
			term.send(spendRequest(tag, inFirstRange(n, tag)))
		}
		time.Sleep(50*time.Millisecond - time.Since(began))
		n.Do(func() {
			if m := *got; time.Since(began) > 50*time.Millisecond || len(m) != 2 || !m[0].Prompt || m[1].Prompt || len(m[1].Tags) != 128 {
				t.Errorf("after %v, the leaders have %+v", time.Since(began), m)
			}
		})
	})
}

// It has been sent to nobody, so it can still be refused.
func TestASpendWhoseShardGoesDownBeforeItsBeatIsRefused(t *testing.T) {
	scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
		keepBeats(n)
		term.send(spendRequest(1, inFirstRange(n, 1)))
		term.after(50*time.Millisecond, nil)
		n.Do(func() { n.Shards[0].Down = [3]bool{true, true, true} })
		n.Disconnect("aggregator-0-0")
		term.after(5*time.Second, outcomes{1: refused})
	})
}
