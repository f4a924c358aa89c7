package datagramserver_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
)

// slack covers the gateway's batching.
const slack = 10 * time.Millisecond

func (a *air) within(what string, took, limit time.Duration) {
	a.t.Helper()
	if took > limit {
		a.t.Errorf("%s took %v, want at most %v", what, took, limit)
	}
}

func TestAKeptKeyMakesItOneDatagram(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		c := a.client(client.Options{})
		first, _ := a.spend(c, 1, client.Certified, time.Second)
		if first.Deadline == 0 || len(a.seen(datagram.Hello)) != 1 || len(a.seen(datagram.Request)) != 1 {
			t.Fatalf("a new phone sent %d hellos and %d requests, and got %+v", len(a.seen(datagram.Hello)), len(a.seen(datagram.Request)), first)
		}
		time.Sleep(time.Minute)
		a.Certify()
		began := time.Now()
		if found, err := c.Lookup(t.Context(), first.StateID, 0); err != nil || found.Outcome != client.Spent {
			t.Fatal(found, err)
		}
		a.within("a lookup", time.Since(began), roundTrip+slack)
		if result, err := c.Submit(t.Context(), a.Spend(2, "payload")); err != nil || result.Outcome != client.Accepted || result.Deadline == 0 {
			t.Fatal(result, err)
		}
		if len(a.seen(datagram.Hello)) != 1 || len(a.seen(datagram.Request)) != 3 || a.https != 0 {
			t.Fatalf("three calls took %d hellos, %d requests and %d connections", len(a.seen(datagram.Hello)), len(a.seen(datagram.Request)), a.https)
		}
	})
}

func TestALookupSaysThatASpendIsPending(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		c := a.client(client.Options{Calls: client.Datagrams})
		accepted, _ := c.Submit(t.Context(), a.Spend(1, "payload"))
		if found, err := c.Lookup(t.Context(), accepted.StateID, 0); err != nil || !found.Pending {
			t.Fatal(found, err)
		}
	})
}

func TestAnyOneLossCostsLittle(t *testing.T) {
	// A hello, a key, a request, a notice and two parts of the proof.
	for nth := range 6 {
		scenario(t, 1, func(t *testing.T, a *air) {
			a.loseNth(nth, func(packet) bool { return true })
			// The round closes as soon as a spend that met a loss can be in it.
			closes := 3*oneWay + 125*time.Millisecond + slack
			if nth < 2 {
				closes += roundTrip // the second Hello is bare, and draws a Retry first
			}
			_, took := a.spend(a.client(client.Options{}), 1, client.Certified, closes)
			a.within(fmt.Sprint("a spend that lost datagram ", nth), took, closes+oneWay+roundTrip+20*time.Millisecond+slack)
			a.wantSubmits(1)
		})
	}
}

func TestAProofThatIsWhollyLostIsAskedForWhenDue(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		lost := 0
		a.setLoss(func(f packet) bool {
			if f.isProof() {
				lost++
			}
			return f.isProof() && lost <= 2
		})
		_, took := a.spend(a.client(client.Options{}), 1, client.Certified, 3*oneWay+time.Second)
		a.within("the spend", took, 2*roundTrip+time.Second+200*time.Millisecond)
		a.wantSubmits(1)
	})
}

func TestHeavyLossLosesNoSpend(t *testing.T) {
	scenario(t, 3, func(t *testing.T, a *air) {
		a.Every(time.Second, a.Certify)
		rng := rand.New(rand.NewPCG(1, 2))
		a.setLoss(func(packet) bool { return rng.Float64() < 0.2 })
		var phones sync.WaitGroup
		for i := range 100 {
			c := a.client(client.Options{Calls: client.Datagrams})
			phones.Go(func() {
				if result, err := c.Spend(t.Context(), a.Spend(i, "payload")); err != nil || result.Outcome != client.Certified {
					t.Errorf("spend %d: %v (%s), %v", i, result.Outcome, result.Reason, err)
				}
			})
		}
		phones.Wait()
	})
}

func TestAnotherGatewayAnswersForOneThatDies(t *testing.T) {
	for _, diesAt := range []time.Duration{0, 2 * oneWay, 500 * time.Millisecond} {
		scenario(t, 2, func(t *testing.T, a *air) {
			began, first := time.Now(), ""
			a.setLoss(func(f packet) bool {
				if first == "" {
					first = f.gateway
				}
				return f.gateway == first && time.Since(began) >= diesAt
			})
			_, took := a.spend(a.client(client.Options{}), 1, client.Certified, time.Second)
			a.within(fmt.Sprint("a spend whose gateway died after ", diesAt), took, 1750*time.Millisecond)
			if a.https != 0 {
				t.Error("it fell back to HTTPS")
			}
		})
	}
}

func TestASlowRoundDrawsNoSecondGateway(t *testing.T) {
	scenario(t, 2, func(t *testing.T, a *air) {
		a.spend(a.client(client.Options{}), 1, client.Certified, 4*time.Second)
		a.wantSubmits(1)
	})
}

func TestARestartedGatewayGivesItsNewKey(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		c := a.client(client.Options{})
		a.spend(c, 1, client.Certified, time.Second)
		a.Stop(0)
		a.start(0, gateway.Config{})
		_, took := a.spend(c, 1, client.Certified)
		a.within("a repeat", took, 3*roundTrip+slack)
	})
}

func TestBlockedDatagramsFallBackOnce(t *testing.T) {
	scenario(t, 2, func(t *testing.T, a *air) {
		a.setLoss(func(packet) bool { return true })
		c := a.client(client.Options{})
		a.spend(c, 1, client.Certified, 650*time.Millisecond)
		hellos := len(a.seen(datagram.Hello))
		// Nothing sealed has left, so a refusal is still a refusal.
		a.Do(func() { a.Shards[0].Refusing = wire.Full })
		_, took := a.spend(c, 2, client.Refused)
		a.within("the next call", took, slack)
		if len(a.seen(datagram.Hello)) != hellos {
			t.Error("it tried datagrams again at once")
		}

		a.setLoss(nil)
		time.Sleep(6 * time.Minute)
		a.Certify()
		a.spend(c, 1, client.Certified)
		if len(a.seen(datagram.Request)) != 1 {
			t.Error("it never went back to datagrams")
		}
	})
}

func TestALinkThatLosesHellosTooIsNotLeftForHTTPS(t *testing.T) {
	scenario(t, 2, func(t *testing.T, a *air) {
		toLose := map[datagram.Kind]int{datagram.Hello: 1, datagram.Request: 6}
		a.setLoss(func(f packet) bool {
			toLose[f.Kind]--
			return toLose[f.Kind] >= 0
		})
		a.spend(a.client(client.Options{}), 1, client.Certified, 4*time.Second)
		if a.https != 0 {
			t.Error("it fell back to HTTPS")
		}
	})
}

func TestARefusalSpeaksOnlyForItsOwnRequest(t *testing.T) {
	scenario(t, 2, func(t *testing.T, a *air) {
		a.Do(func() { a.Shards[0].Refusing = wire.Full })
		c := a.client(client.Options{Timeout: 3 * time.Second})
		a.spend(c, 1, client.Refused)

		silent := a.seen(datagram.Request)[0].gateway
		a.setLoss(func(f packet) bool { return f.gateway == silent && !f.fromPhone() })
		a.spend(c, 2, client.Unknown)
	})
}

func TestASpendIsRefusedOnceBothItsRequestsAre(t *testing.T) {
	scenario(t, 2, func(t *testing.T, a *air) {
		a.Do(func() { a.Shards[0].Refusing = wire.Full })
		// The first gateway is mute until the second has answered.
		mute, over := "", false
		a.setLoss(func(f packet) bool {
			if f.Kind == datagram.Answer && mute == "" {
				mute = f.gateway
			}
			over = over || f.Kind == datagram.Answer && f.gateway != mute
			return f.Kind == datagram.Answer && !over
		})
		_, took := a.spend(a.client(client.Options{}), 1, client.Refused)
		a.within("the refusal", took, time.Second)
		a.wantSubmits(2)
	})
}

func TestCallsAtOnceShareAConnection(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		c := a.client(client.Options{})
		time.AfterFunc(time.Second, a.Certify)
		var calls sync.WaitGroup
		for i := range 20 {
			calls.Go(func() { _, _ = c.Spend(context.Background(), a.Spend(i, "payload")) })
		}
		calls.Wait()
		a.wantSubmits(20)
		if requests := len(a.seen(datagram.Request)); requests != 1 || a.https != 1 {
			t.Fatalf("%d sealed requests and %d connections, want one of each", requests, a.https)
		}
	})
}

func TestATokenTooLongForADatagramUsesHTTPS(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		a.spend(a.client(client.Options{Token: strings.Repeat("t", 900)}), 1, client.Certified, time.Second)
		if a.https != 0 || len(a.seen(datagram.Request)[0].raw) != datagram.MaxSize {
			t.Fatal("a token of 900 bytes did not go in the larger datagram")
		}
		a.spend(a.client(client.Options{Token: strings.Repeat("t", 1200)}), 2, client.Certified, time.Second)
		if a.https != 1 {
			t.Fatalf("%d connections, want 1", a.https)
		}
	})
}

func TestNothingInTheClearLinksTwoSpends(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		c := a.client(client.Options{Token: "the-same-token-each-time"})
		a.spend(c, 1, client.Certified, time.Second)
		a.spend(c, 2, client.Certified, time.Second)
		a.spend(a.client(client.Options{Token: "another"}), 3, client.Certified, time.Second)
		sent := a.seen(datagram.Request)
		if another := sent[len(sent)-1]; sent[0].phone == sent[1].phone || len(sent[0].raw) != len(another.raw) || sent[0].KeyID() != another.KeyID() {
			t.Fatal("the port, the size or the key's ID tells the phones apart")
		}
		// The key's ID is every phone's, so a run of seven bytes is more than it and chance can give.
		for at := 2; at+7 <= len(sent[0].raw); at++ {
			if run := sent[0].raw[at : at+7]; bytes.Contains(sent[1].raw[2:], run) && !bytes.Contains(run, sent[0].Body[:4]) {
				t.Fatalf("both spends have %x", run)
			}
		}
	})
}

// A gateway that shuns the phone's address looks like this, and so does a path that drops the larger datagram.
func TestALinkThatPassesOnlyHellosFallsBack(t *testing.T) {
	scenario(t, 2, func(t *testing.T, a *air) {
		a.Every(time.Second, a.Certify)
		a.setLoss(func(f packet) bool { return f.Kind == datagram.Request })
		_, took := a.spend(a.client(client.Options{}), 1, client.Certified)
		a.within("the spend", took, 2*time.Second+slack)
	})
}

func TestASecondGatewayIsTriedBesideASlowOne(t *testing.T) {
	scenario(t, 2, func(t *testing.T, a *air) {
		c := a.client(client.Options{})
		for range 40 { // which earns one extra try
			_, _ = c.Lookup(t.Context(), a.Public().ID, 0)
		}
		// The gateway in use goes on answering the phone, but no longer hears from the shard.
		slow := fmt.Sprint("gateway-", netip.MustParseAddrPort(a.seen(datagram.Request)[0].gateway).Port()-7400)
		a.Do(func() {
			a.Lose = func(_, to string, m any) bool {
				_, isAnswer := m.(*wire.Answers)
				return isAnswer && to == slow
			}
		})
		_, took := a.spend(c, 1, client.Certified, time.Second)
		a.within("the spend", took, 1250*time.Millisecond+3*roundTrip+slack) // overdue, then a Hello and a Request
		_, took = a.spend(c, 1, client.Certified)
		a.within("the next call", took, roundTrip+slack)
		if a.https != 0 {
			t.Error("it fell back to HTTPS")
		}
	})
}

func TestAPhoneThatSawItsSpendAcceptedIsNotToldRefused(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		tokens := t.TempDir() + "/tokens.json"
		secret, err := access.AddToken(tokens, access.Token{Name: "phone"})
		if err != nil {
			t.Fatal(err)
		}
		a.Stop(0)
		a.start(0, gateway.Config{TokensFile: tokens})
		c, spend := a.client(client.Options{Calls: client.Datagrams, Token: secret, NewSpends: true}), a.Spend(1, "bob")
		first, _ := c.Submit(t.Context(), spend)
		if err := c.SetToken("wrong"); err != nil {
			t.Fatal(err)
		}
		again, _ := c.Spend(t.Context(), spend)
		other, _ := c.Spend(t.Context(), a.Spend(2, "bob"))
		if first.Outcome != client.Accepted || again.Outcome != client.Unknown || other.Outcome != client.Refused {
			t.Errorf("the spend was %v and then %v, and another was %v", first.Outcome, again.Outcome, other.Outcome)
		}
	})
}

func TestAPhoneThatMissesAnExpiryFindsItInTheRounds(t *testing.T) {
	scenario(t, 2, func(t *testing.T, a *air) {
		c := a.client(client.Options{})
		time.AfterFunc(500*time.Millisecond, func() {
			a.Do(func() { a.Shards[0].Stalled, a.Shards[0].Down = true, [3]bool{true, true, true} })
			a.Stop(int(netip.MustParseAddrPort(a.seen(datagram.Request)[0].gateway).Port() - 7400))
		})
		time.AfterFunc(time.Second, func() { a.Every(500*time.Millisecond, a.Certify) })
		r, _ := c.Spend(t.Context(), a.Spend(1, "bob"))
		if r.Outcome != client.Unknown || !r.Unproven || r.AsOfRound < r.Deadline {
			t.Fatalf("%v: %s", r.Outcome, r.Reason)
		}
	})
}

func TestNewPhonesGetPastALostGatewayWithinTwoSeconds(t *testing.T) {
	scenario(t, 2, func(t *testing.T, a *air) {
		a.Every(time.Second, a.Certify)
		lostAt, rng := time.Now().Add(1400*time.Millisecond), rand.New(rand.NewPCG(1, 2))
		a.setLoss(func(f packet) bool {
			return rng.IntN(100) == 0 || f.gateway == "127.0.0.1:7400" && time.Now().After(lostAt)
		})
		devices := a.client(client.Options{}).Devices(client.DeviceOptions{Calls: client.Datagrams})
		waits := make([]time.Duration, 400)
		var phones sync.WaitGroup
		for i := range waits {
			phones.Go(func() {
				began, spend := time.Now(), a.Spend(i, "payload")
				if r, _ := devices.SpendSigned(t.Context(), "", spend.Signed()); r.Outcome != client.Certified {
					t.Errorf("spend %d is %v: %s", i, r.Outcome, r.Reason)
				}
				waits[i] = time.Since(began)
			})
			time.Sleep(10 * time.Millisecond)
		}
		phones.Wait()
		slices.Sort(waits)
		p99 := waits[len(waits)*99/100-1]
		t.Logf("p99 %v, longest %v", p99, waits[len(waits)-1])
		a.within("the 99th percentile", p99, 2*time.Second)
	})
}

func TestACallEndsByItsTimeoutThoughTheNewCommitteeCannotBeFetched(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		a.hangsHTTPS = true
		c := a.client(client.Options{Calls: client.Datagrams, Timeout: time.Second})
		a.HandOver()
		_, took := a.spend(c, 1, client.Unknown, 500*time.Millisecond)
		a.within("the spend", took, time.Second)
	})
}
