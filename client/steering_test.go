package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// offerEvenly sends 40 spends a second, and returns how many took over 1.5 s.
func (w *world) offerEvenly(name string, seconds int) (late int64) {
	var count atomic.Int64
	var all sync.WaitGroup
	for i := range 40 * seconds {
		spend := w.Spend([]any{name, i}, "bob")
		all.Go(func() {
			// On a stream this may be another's result. Taken in order, they add up the same.
			began := time.Now()
			if result := w.spend(spend); result.Outcome != client.Certified || time.Since(began) > 1500*time.Millisecond {
				count.Add(1)
			}
		})
		time.Sleep(25 * time.Millisecond)
	}
	all.Wait()
	return count.Load()
}

func TestASlowGatewayIsLeft(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		submitters := w.watchSubmits()
		home := w.home(submitters)
		w.Every(time.Second, w.Certify)
		w.offerEvenly("healthy", 5)
		if got := submitters(); len(got) != 1 {
			t.Fatalf("healthy spends went through gateways %v", got)
		}
		w.wires[home].delay.Store(int64(400 * time.Millisecond))
		if late := w.offerEvenly("slow", 10); late > 40 {
			t.Fatalf("%d of 400 were late", late)
		}
		submitters()
		w.offerEvenly("after", 1)
		if got := submitters(); len(got) != 1 || got[0] == home {
			t.Fatalf("the spends still go through gateways %v", got)
		}
	})
}

func TestSlowRoundsCauseFewExtraTries(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		var submitted atomic.Int64
		w.Do(func() {
			w.Lose = func(_, _ string, m any) bool {
				if m, ok := m.(*wire.Submit); ok {
					submitted.Add(int64(len(m.Tags)))
				}
				return false
			}
		})
		w.Every(3*time.Second, w.Certify)
		w.offerEvenly("slow", 20)
		if extra := submitted.Load() - 800; extra > 800/16 {
			t.Fatalf("%d extra tries for 800 spends", extra)
		}
		submitted.Store(0)
		for i := range 20 { // few requests earn few tries, however long each waits
			w.want(w.spend(w.Spend(i, "bob")), client.Certified, 0)
		}
		if extra := submitted.Load() - 20; extra > 10 {
			t.Fatalf("%d extra tries for 20 spends", extra)
		}
	})
}
