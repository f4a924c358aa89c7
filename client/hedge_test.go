package client_test

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/test/bubble"
)

// watchSubmits returns a function that lists the gateways which have passed on spends since it was last called.
func (w *world) watchSubmits() func() []int {
	seen := map[int]bool{}
	w.Do(func() {
		w.Lose = func(from, _ string, m any) bool {
			for i := range w.wires {
				if _, submit := m.(*wire.Submit); submit && from == roster.GatewayName(i) {
					seen[i] = true
				}
			}
			return false
		}
	})
	return func() (gateways []int) {
		w.Do(func() {
			gateways = slices.Sorted(maps.Keys(seen))
			clear(seen)
		})
		return gateways
	}
}

// spendAfter wants a new spend certified by a round that comes after this long.
func (w *world) spendAfter(name any, round time.Duration) time.Duration {
	w.t.Helper()
	began := time.Now()
	time.AfterFunc(round, w.Certify)
	w.want(w.spend(w.Spend(name, "bob")), client.Certified, 0)
	return time.Since(began)
}

// home connects the client, and returns its gateway.
func (w *world) home(submitters func() []int) int {
	w.spendAfter("first", 3*time.Second)
	return submitters()[0]
}

func TestASilentGatewayCostsHalfASecond(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		w.wires[w.home(w.watchSubmits())].frozen.Store(true)
		if wait := w.spendAfter("hedged", 600*time.Millisecond); wait > 700*time.Millisecond {
			t.Fatalf("the spend took %v", wait)
		}
		if wait := w.spendAfter("next", moment); wait > 2*moment {
			t.Fatalf("the next took %v", wait)
		}
	})
}

func TestTheFirstGatewayMayStillAnswerAfterItsSilence(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		home := w.home(w.watchSubmits())
		w.wires[home].frozen.Store(true)
		time.AfterFunc(800*time.Millisecond, func() {
			w.wires[home].frozen.Store(false)
			w.wires[1-home].frozen.Store(true)
		})
		if wait := w.spendAfter("hedged", time.Second); wait > time.Second+moment {
			t.Fatalf("the spend took %v", wait)
		}
	})
}

func TestAFalseAlarmPutsOffSecondTriesForAWhile(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		submitters := w.watchSubmits()
		home := w.home(submitters)
		// The gateway is found silent and speaks again, before the other can be reached.
		w.wires[1-home].frozen.Store(true)
		w.spendThroughLull("alarm", home)
		w.wires[1-home].frozen.Store(false)
		w.spendAfter("settle", time.Second)
		submitters()

		w.spendThroughLull("cautious", home)
		if got := submitters(); !slices.Equal(got, []int{home}) {
			t.Fatalf("just after a false alarm, the spend went through gateways %v", got)
		}
		time.Sleep(11 * time.Second) // single calls also get a new connection, whose round trip is short
		w.spendAfter("later", 3*time.Second)
		w.spendThroughLull("bold", home)
		if got := submitters(); len(got) != 2 {
			t.Fatalf("long after a false alarm, the spend went through gateways %v", got)
		}
	})
}

// spendThroughLull spends while nothing comes from a gateway for a second. The
// round takes longer, so that later probes bring the round trip down again.
func (w *world) spendThroughLull(name string, gateway int) {
	w.wires[gateway].deaf.Store(true)
	time.AfterFunc(time.Second, func() { w.wires[gateway].deaf.Store(false) })
	w.spendAfter(name, 5*time.Second)
}

func TestSlowRoundsAndSlowLinksCauseNoSecondTry(t *testing.T) {
	for _, delay := range []time.Duration{0, 40 * time.Millisecond, 400 * time.Millisecond} {
		everyWay(t, func(t *testing.T, w *world) {
			submitters := w.watchSubmits()
			home := w.home(submitters)
			for step := range 5 { // the link slows down as it would under a growing queue
				w.wires[home].delay.Store(int64(delay >> (4 - step)))
				w.spendAfter(step, 4*time.Second)
			}
			if got := submitters(); !slices.Equal(got, []int{home}) {
				t.Fatalf("with a delay of %v, the spends went through gateways %v", delay, got)
			}
		})
	}
}

func TestARefusalDoesNotSpeakForATryThatASilentGatewayHolds(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		w.wires[w.home(w.watchSubmits())].frozen.Store(true)
		w.refuse(wire.Overloaded)
		r := w.spend(w.Spend("voucher", "bob"))
		if r.Refusal == 0 {
			w.want(r, client.Unknown, 0)
		} else { // the silent gateway has been dropped by then
			w.want(r, client.Unknown, client.Overloaded)
		}
	})
}

func TestASpendIsRefusedOnceBothItsTriesAre(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		home := w.home(w.watchSubmits())
		w.wires[home].deaf.Store(true)
		w.refuse(wire.Overloaded)
		began := time.Now()
		time.AfterFunc(time.Second, func() { w.wires[home].deaf.Store(false) })
		w.want(w.spend(w.Spend("voucher", "bob")), client.Refused, client.Overloaded)
		if wait, dials := time.Since(began), w.wires[1-home].dials.Load(); wait < time.Second || dials != 1 {
			t.Fatalf("refused after %v, with %d connections to the other gateway", wait, dials)
		}
	})
}

func TestAClientGoesHomeOnlyOnceItsGatewayIsFit(t *testing.T) {
	everyWay(t, func(t *testing.T, w *world) {
		submitters := w.watchSubmits()
		home := w.home(submitters)
		endsUpAt := func(phase string, want int) {
			t.Helper()
			for i := range 35 {
				if wait := w.spendAfter([]any{phase, i}, time.Second); wait > time.Second+moment {
					t.Fatalf("%s: spend %d took %v", phase, i, wait)
				}
			}
			submitters()
			w.spendAfter(phase, time.Second)
			if got := submitters(); !slices.Equal(got, []int{want}) {
				t.Fatalf("%s: the spend went through gateways %v, want %d", phase, got, want)
			}
		}
		w.Stop(home)
		endsUpAt("down", 1-home)

		watch := w.Lose
		w.Do(func() {
			w.Lose = func(from, to string, m any) bool { return watch(from, to, m) || to == roster.GatewayName(home) }
		})
		w.Start(home, gateway.Config{})
		endsUpAt("cut off from the shards", 1-home)

		w.Do(func() { w.Lose = watch })
		endsUpAt("back", home)
	})
}

func TestAGatewayThatHoldsACallUntilItsContextsDeadlineIsLeft(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		submitters := w.watchSubmits()
		var by []int
		for i := range 20 { // no round closes
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			r, _ := w.client.Spend(ctx, w.Spend(i, "bob"))
			cancel()
			w.want(r, client.Unknown, 0)
			by = append(by, submitters()...)
		}
		if len(slices.Compact(slices.Clone(by))) != 20 {
			t.Errorf("the spends went by gateways %v", by)
		}
	})
}
