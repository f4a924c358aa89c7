package sim

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/roster"
)

// A liar that has fallen silent would pass every seed.
func TestReplayersSendEveryKindAndUseRetiredKeys(t *testing.T) {
	kinds := kindsOf(roster.Certifier)
	if !slices.Contains(kinds, reflect.TypeFor[certifier.Knowledge]()) {
		t.Fatalf("a certifier's kinds are %v", kinds)
	}
	missing := []string{"seen/forged-as-aggregator", "seen/forged-as-certifier"}
	for _, kind := range kinds {
		missing = append(missing, "seen/replayed/"+kind.String())
	}
	for seed := uint64(Replays + 1); seed <= Replays+10 && len(missing) > 0; seed++ {
		counts := pass(t, seed).Counts
		missing = slices.DeleteFunc(missing, func(name string) bool { return counts[name] > 0 })
	}
	if len(missing) > 0 {
		t.Fatalf("ten seeds have no %v", missing)
	}
}

func TestAnUnknownMessageIsEditedInCopiesOnly(t *testing.T) {
	type statement struct {
		Term  uint64
		Parts []string
	}
	type message struct{ Lock *statement }
	truth := func() message { return message{&statement{7, []string{"parent", "child"}}} }
	e := editor{rand.New(rand.NewPCG(1, 2)), hearsay{}, hearsay{}}
	heard := truth()
	e.seen.note(e.rng, reflect.ValueOf(heard))

	stripped := false
	for range 1000 {
		lie := e.alter(e.refresh(reflect.ValueOf(message{}))).Interface().(message)
		stripped = stripped || reflect.DeepEqual(lie.Lock, &statement{7, []string{"child"}})
	}
	if !stripped {
		t.Error("the true statement was never sent with its list cut short")
	}
	if !reflect.DeepEqual(heard, truth()) {
		t.Errorf("what was heard has become %+v", heard.Lock)
	}
}
