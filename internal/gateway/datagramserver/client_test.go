package datagramserver_test

import (
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway"
)

func TestPrepareFindsAGatewayAndSavesTheSpendARoundTrip(t *testing.T) {
	scenario(t, 2, func(t *testing.T, a *air) {
		silent := ""
		a.setLoss(func(f packet) bool {
			if silent == "" {
				silent = f.gateway
			}
			return f.gateway == silent
		})
		c := a.client(client.Options{})
		if err := c.Prepare(t.Context()); err != nil || len(a.seen(datagram.Request)) != 0 {
			t.Fatalf("%v, with %d requests", err, len(a.seen(datagram.Request)))
		}
		_, took := a.spend(c, 1, client.Certified, oneWay+slack)
		a.within("the spend", took, roundTrip+2*slack)

		a.setLoss(func(packet) bool { return true })
		if err := a.client(client.Options{Calls: client.Datagrams, Timeout: time.Second}).Prepare(t.Context()); err == nil {
			t.Error("it prepared with no gateway in reach")
		}
	})
}

func TestASlowLinkIsNoReasonForHTTPS(t *testing.T) {
	scenario(t, 2, func(t *testing.T, a *air) {
		const delay = 250 * time.Millisecond
		held := map[string]bool{}
		a.setLoss(func(f packet) bool {
			hold := f.fromPhone() && !held[string(f.raw)]
			if hold {
				held[string(f.raw)] = true
				time.AfterFunc(delay, func() { a.send(f.phone, f.gateway, f.raw) })
			}
			return hold
		})
		a.spend(a.client(client.Options{}), 1, client.Certified, time.Second)
		a.wantSubmits(1)
		if a.https != 0 {
			t.Error("it fell back to HTTPS")
		}
	})
}

func TestABadTokenIsReportedAtOnceEvenIfTheSpendIsInDoubt(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		c := a.client(client.Options{})
		a.spend(c, 1, client.Certified, time.Second)
		a.Stop(0) // it comes back with a new key, and knows no token
		a.start(0, gateway.Config{TokensFile: t.TempDir() + "/tokens.json"})
		result, took := a.spend(c, 2, client.Unknown) // anyone on the path could have sent the Stale
		if result.Refusal != client.Unauthorized {
			t.Errorf("the refusal is %q", result.Refusal)
		}
		a.within("the report", took, 3*roundTrip+slack)
	})
}

func TestAPhoneHearsByItsDeadlineThoughItsShardIsSilent(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		time.AfterFunc(500*time.Millisecond, func() {
			a.Do(func() {
				a.Lose = func(_, _ string, m any) bool {
					_, answers := m.(*wire.Answers)
					return answers
				}
			})
		})
		a.Every(time.Second, a.Certify)
		began := time.Now()
		result, _ := a.client(client.Options{Calls: client.Datagrams, Timeout: time.Minute}).Spend(t.Context(), a.Spend(1, "payload"))
		if result.Outcome != client.Unknown || result.Deadline == 0 || time.Since(began) > 11500*time.Millisecond {
			t.Fatalf("it is %v after %v, with the deadline %d", result.Outcome, time.Since(began), result.Deadline)
		}
	})
}

func TestAPhoneSoonFindsThatACutOffGatewayWasRestarted(t *testing.T) {
	for _, after := range []time.Duration{1500 * time.Millisecond, 2500 * time.Millisecond, 3500 * time.Millisecond} {
		scenario(t, 1, func(t *testing.T, a *air) {
			restart := func(cutOff bool) {
				a.Stop(0)
				a.Do(func() { a.Lose = func(string, string, any) bool { return cutOff } })
				a.start(0, gateway.Config{})
			}
			restart(true)
			time.AfterFunc(after, func() { restart(false) })
			began := time.Now()
			result, _ := a.client(client.Options{Calls: client.Datagrams}).Submit(t.Context(), a.Spend(1, "payload"))
			if late := time.Since(began) - after; result.Outcome != client.Accepted || late > time.Second {
				t.Errorf("it is %v, %v after a restart at %v", result.Outcome, late, after)
			}
		})
	}
}
