package check

import (
	"math"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
)

func TestANewLeaderIsToldWhichEntriesTheSeatLacks(t *testing.T) {
	r := newRig(t, Config{})
	r.settle(r.slice(0, r.entry(0, 1, 20)))
	unmarked := r.entry(0, 4, 3)
	unmarked.Term = 1
	r.send(shard0, r.entry(0, 3, 3), unmarked, &wire.Inherited{Term: 2, UpTo: 5})
	if m := want[wire.Lacking](r); m.Term != 2 || !slices.Equal(m.Entries, []uint64{2, 4, 5}) {
		t.Errorf("it answered %+v", m)
	}
	r.send(shard0, &wire.Inherited{Term: 2, UpTo: math.MaxUint64})
	if m := want[wire.Lacking](r); len(m.Entries) != maxAsk {
		t.Errorf("it listed %d entries of an endless log", len(m.Entries))
	}
}
