package datagramserver_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
)

func TestAPhoneWhosePortChangesGetsItsProofWhenItAsksAgain(t *testing.T) {
	scenario(t, 1, func(_ *testing.T, a *air) {
		var oldPort netip.AddrPort
		newPort, changesAt := netip.MustParseAddrPort("192.0.2.1:60000"), time.Now().Add(200*time.Millisecond)
		a.setLoss(func(f packet) bool {
			if !oldPort.IsValid() {
				oldPort = f.phone
			}
			gone := f.phone == oldPort && time.Now().After(changesAt)
			if gone && f.fromPhone() {
				a.phones[newPort] = a.phones[oldPort]
				go a.send(newPort, f.gateway, f.raw)
			}
			return gone
		})
		_, took := a.spend(a.client(client.Options{}), 1, client.Certified, 500*time.Millisecond)
		a.within("the spend", took, 1400*time.Millisecond)
		a.wantSubmits(1)
	})
}

// narrow loses 1% each way, and lets the gateway send one datagram in each gap, through a queue of half a second.
func (a *air) narrow(gap time.Duration) {
	var freeAt time.Time
	a.setLoss(func(f packet) bool {
		if lost := rand.Float64() < 0.01; lost || f.fromPhone() {
			return lost
		}
		queue := max(time.Until(freeAt), 0)
		if queue <= 500*time.Millisecond {
			freeAt = time.Now().Add(queue + gap)
			time.AfterFunc(queue+gap+oneWay, func() {
				a.with(func() {
					if receive := a.phones[f.phone]; receive != nil {
						receive(f.raw)
					}
				})
			})
		}
		return true
	})
}

// A lookup and a spend draw six datagrams, which is 84% of the link.
func TestPhonesThatAskAgainDoNotSwampALinkThatHasRoom(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		const rate, seconds = 400, 12
		a.narrow(time.Second * 84 / 100 / (6 * rate))
		a.Every(time.Second, a.Certify)
		waits := make([]time.Duration, rate*seconds)
		var phones sync.WaitGroup
		for i := range waits {
			phones.Go(func() {
				due, phone, spend := time.Now().Add(2*time.Second), a.client(client.Options{Calls: client.Datagrams}), a.Spend(i, "payload")
				_, _ = phone.Lookup(t.Context(), spend.StateID(), 0)
				time.Sleep(time.Until(due))
				r, _ := phone.Spend(t.Context(), spend)
				if waits[i] = time.Since(due); r.Outcome != client.Certified {
					waits[i] = time.Hour
				}
			})
			time.Sleep(time.Second / rate)
		}
		phones.Wait()
		slices.Sort(waits)
		a.within("the 99th percentile", waits[len(waits)*99/100], 2*time.Second)
	})
}

func TestABusyGatewaySendsAProofOnceAndItsLossCostsLittle(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		const rate, warmSeconds, seconds = 100, 3, 6
		a.Every(time.Second, a.Certify)
		var phones sync.WaitGroup
		var warm, proofs, lost atomic.Int32
		a.setLoss(func(f packet) bool { return f.isProof() && warm.Load() > 0 && proofs.Add(1)%10 == 0 && lost.Add(1) > 0 })
		for i := range rate * seconds {
			if i == rate*warmSeconds {
				warm.Store(1)
			}
			phones.Go(func() {
				began := time.Now()
				r, _ := a.client(client.Options{}).Spend(t.Context(), a.Spend(i, "payload"))
				// Only a second loss may cost more than the forecast's margin and a round trip.
				if took := time.Since(began); r.Outcome != client.Certified || i >= rate*warmSeconds && took > time.Second+3*roundTrip+250*time.Millisecond {
					t.Errorf("spend %d is %v after %v", i, r.Outcome, took)
				}
			})
			time.Sleep(time.Second / rate)
		}
		phones.Wait()
		const underWay = rate * 11 / 10
		if sent, most := proofs.Load()-lost.Load(), int32(rate*(seconds-warmSeconds)+underWay); lost.Load() == 0 || sent > most {
			t.Errorf("%d datagrams of proofs came, want at most %d, and %d were lost", sent, most, lost.Load())
		}
	})
}

// A tree of 100 billion leaves has about 32 levels. One datagram in a hundred is lost.
func TestLossAddsLittleToTheWaitForAProofInTwoParts(t *testing.T) {
	inTown(t, conditions{depth: 32}, func(t *testing.T, w *town) {
		const seconds, lossless = 8, time.Second + 90*time.Millisecond + 2*roundTrip
		w.offer(150, seconds)
		all := w.between(0, seconds)
		each := float64(w.parts.Load()) / float64(all.sealed) // a lookup's has one
		t.Logf("%v; %.2f parts each", all, each)
		if each < 1.7 || each > 1.9 || all.served < all.offered || all.fallbacks > 1 {
			t.Error("the proofs did not come in two parts, about once each")
		}
		if p99 := w.between(3, seconds).wait(0.99); p99 > lossless+50*time.Millisecond {
			t.Errorf("p99 is %v, and with no loss would be %v", p99, lossless)
		}
	})
}
