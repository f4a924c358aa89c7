package datagramserver_test

import (
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/datagram"
)

func TestACertifiedSpendHasItsAcceptanceThoughNoNoticeCame(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		a.setLoss(func(f packet) bool { return f.Kind == datagram.Answer && !f.isProof() })
		r, _ := a.spend(a.client(client.Options{Calls: client.Datagrams}), 1, client.Certified, 200*time.Millisecond)
		if r.Deadline < r.Round || r.Position.Index == 0 {
			t.Errorf("certified in round %d, with the deadline %d and the position %v", r.Round, r.Deadline, r.Position)
		}
	})
}

// The spends crowd one subtree, so that their proofs have all lengths from short to several datagrams.
func TestAPathThatDropsLargeDatagramsCostsAProofOneRepeat(t *testing.T) {
	scenario(t, 1, func(t *testing.T, a *air) {
		const rate, seconds = 100, 6
		dropped := map[netip.AddrPort]int{}
		a.setLoss(func(f packet) bool {
			if len(f.raw) > datagram.MaxSize {
				dropped[f.phone]++
			}
			return len(f.raw) > datagram.MaxSize
		})
		a.Every(time.Second, a.Certify)
		waits := make([]time.Duration, rate*seconds)
		var phones sync.WaitGroup
		for i := range waits {
			phones.Go(func() {
				began := time.Now()
				r, _ := a.client(client.Options{}).Spend(t.Context(), a.SpendIn(0, 0, i))
				if waits[i] = time.Since(began); r.Outcome != client.Certified {
					t.Errorf("spend %d is %v", i, r.Outcome)
				}
			})
			time.Sleep(time.Second / rate)
		}
		phones.Wait()
		a.within("the slowest spend", slices.Max(waits), time.Second+3*roundTrip+250*time.Millisecond)
		a.wantSubmits(len(waits))
		a.with(func() {
			for phone, n := range dropped {
				if n > 1 {
					t.Errorf("%v was sent %d large datagrams", phone, n)
				}
			}
			if len(dropped) < rate/2 || a.https > 0 {
				t.Errorf("%d proofs were dropped, and %d connections opened", len(dropped), a.https)
			}
		})
	})
}
