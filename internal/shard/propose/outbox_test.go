package propose

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
)

func TestOnlyAttestedStepsAreDroppedAndOnlyPastTheBudget(t *testing.T) {
	var o outbox
	data := make([]byte, keptBytes/4)
	addStep := func(step uint8) {
		for _, span := range [][2]uint8{{128, 255}, {0, 127}} {
			o.add(&wire.SlicePart{StepID: wire.StepID{Step: step, Last: 255}, PartFirst: span[0], PartLast: span[1], Bulk: wire.Bulk{Data: data}})
		}
	}
	want := func(from uint8, parts, held int) {
		t.Helper()
		if got := len(o.sentFrom(from)); got != parts || len(o.parts) != held {
			t.Fatalf("it holds %d parts and offers %d from step %d, want %d and %d", len(o.parts), got, from, held, parts)
		}
	}
	for step := range uint8(5) {
		addStep(step)
	}
	o.trim(1, keptBytes)
	want(0, 10, 10)
	o.trim(3, keptBytes)
	want(1, 0, 6)
	want(2, 6, 6)
	addStep(5)
	want(2, 8, 8)
}
