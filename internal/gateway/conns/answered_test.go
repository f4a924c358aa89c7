package conns

import (
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/gateway/clock"
)

func TestTheOldestCallsAreAnsweredFirst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var a answered
	var births, came []clock.Instant
	for now := range clock.Instant(5000) {
		if now < 4000 {
			born := now - clock.Instant(random.IntN(1000))
			a.add(waiter{since: born}, now)
			births, came = append(births, born), append(came, now)
		}
		if now%10 != 0 {
			continue
		}
		slices.Sort(births)
		var got []clock.Instant
		for _, call := range a.take(9) {
			got = append(got, call.since)
		}
		if want := births[:min(9, len(births))]; !slices.Equal(got, want) {
			t.Fatalf("at %d it took the calls born at %d, not %d", now, got, want)
		}
		births, came = births[len(got):], came[len(got):]
		if want := now - slices.Min(append(came, now)); a.age(now) != want {
			t.Fatalf("at %d it is %d behind, not %d", now, a.age(now), want)
		}
	}
	if len(a.calls) > 0 {
		t.Errorf("%d calls are left", len(a.calls))
	}
}
