package gateway_test

import (
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
)

// The outcome is overdue, so the client tries a second gateway too. That one reaches the shard only after the expiry.
func TestAClientsOtherTryDoesNotReviveItsExpiredSpend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 2)
		n.Start(0, gateway.Config{})
		n.Start(1, gateway.Config{})
		n.Every(time.Second, n.Certify)
		c, _ := client.New(n.Public(), client.Options{Calls: client.HTTPS, Dial: n.Dial, Timeout: time.Minute, NewSpends: true})
		defer c.Close()
		results := make(chan client.Outcome, 64)
		stream, err := c.OpenStream(t.Context(), client.StreamOptions{OnResult: func(r *client.Result) { results <- r.Outcome }})
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		spend := func(name any) client.Outcome {
			if err := stream.Spend(0, new(n.Spend(name, "bob"))); err != nil {
				t.Fatal(err)
			}
			return <-results
		}
		for i := range 64 { // these earn two extra tries
			spend(i)
		}

		var home string
		n.Do(func() {
			n.Shards[0].Stalled = true
			n.Lose = func(from, _ string, m any) bool {
				_, submits := m.(*wire.Submit)
				if submits && home == "" {
					home = from
				}
				return submits && from != home
			}
		})
		time.AfterFunc(5*time.Second, func() { _ = stream.Spend(0, new(n.Spend("keeps the second link open", "bob"))) })
		outcome, entries := spend("voucher"), 0
		heal(n)
		n.Elect(0, 1)
		time.Sleep(3 * time.Second)
		voucher := n.Spend("voucher", "bob")
		n.Do(func() {
			for _, e := range n.Shards[0].Log {
				if e.Spend.StateID() == voucher.StateID() {
					entries++
				}
			}
		})
		if outcome == client.Expired && entries != 1 {
			t.Errorf("the spend is %v, and has been logged %d times", outcome, entries)
		}
	})
}

// The second gateway reaches a new log just after the deadline, while the client still waits for that try to end.
func TestASpendThatItsOtherTryRevivesIsCertifiedAndSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 2)
		n.Start(0, gateway.Config{})
		n.Start(1, gateway.Config{})
		n.Every(time.Second, n.Certify)
		c, _ := client.New(n.Public(), client.Options{Calls: client.HTTPS, Dial: n.Dial, Timeout: time.Minute, NewSpends: true})
		defer c.Close()
		results := make(chan client.Result, 64)
		stream, err := c.OpenStream(t.Context(), client.StreamOptions{OnResult: func(r *client.Result) { results <- *r }})
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		send := func(name any) {
			if err := stream.Spend(0, new(n.Spend(name, "bob"))); err != nil {
				t.Fatal(err)
			}
		}
		for i := range 64 { // these earn two extra tries
			send(i)
			if r := <-results; r.Outcome != client.Certified || r.Revived {
				t.Fatalf("an ordinary spend ends as %+v", r)
			}
		}
		time.Sleep(time.Second / 2) // so the next spend is sent between two rounds

		var home string
		n.Do(func() {
			n.Shards[0].Stalled = true
			n.Lose = func(from, _ string, m any) bool {
				_, submits := m.(*wire.Submit)
				if submits && home == "" {
					home = from
				}
				return submits && from != home
			}
		})
		send("voucher")
		time.Sleep(5 * time.Second)
		send("keeps the second link open")
		time.Sleep(4800 * time.Millisecond) // until 0.3 s after the deadline
		heal(n)
		n.Do(func() { n.Shards[0].Stalled = false })
		n.Elect(0, 1)
		voucher := n.Spend("voucher", "bob")
		r := <-results
		if r.StateID != voucher.StateID() {
			r = <-results
		}
		if r.Outcome != client.Certified || r.Round != r.Deadline+1 || !r.Revived {
			t.Errorf("it is %v in round %d, with deadline %d, and Revived is %v: %s", r.Outcome, r.Round, r.Deadline, r.Revived, r.Reason)
		}
	})
}
