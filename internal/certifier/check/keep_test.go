package check

import (
	"maps"
	"testing"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

func newArchivingRig(t *testing.T, cfg Config) *rig {
	r := newRig(t, cfg)
	r.Roster.Archive = "somewhere"
	r.AddStub(roster.OperatorName, func(_ roster.Node, m any) { r.heard = append(r.heard, m) })
	return r
}

// handed returns the payload of each state that the checker gives the operator for one step of a slice.
func (r *rig) handed(s slice, step int) map[proof.Hash]proof.Hash {
	r.t.Helper()
	fact, spends := s.Facts[step], map[proof.Hash]proof.Hash{}
	for count := uint64(0); ; {
		r.send(roster.OperatorName, &kept.Request{Shard: s.Shard, Round: fact.Round, Before: fact.Before, After: fact.After, Skip: count})
		page := want[kept.Page](r)
		for _, spend := range page.Spends.All() {
			spends[spend.StateID()] = spend.Payload()
			count++
		}
		if count >= page.Total || len(page.Spends) == 0 {
			return spends
		}
	}
}

func (r *rig) wantKept(s slice, step int, entries ...*wire.Ahead) {
	r.t.Helper()
	wanted := map[proof.Hash]proof.Hash{}
	for _, leaf := range r.slice(s.Shard, entries...).Leaves {
		wanted[leaf.ID] = leaf.Payload
	}
	if got := r.handed(s, step); !maps.Equal(got, wanted) {
		r.t.Fatalf("step %d is handed over as %d spends, want these %d", step, len(got), len(wanted))
	}
}

func (r *rig) wantForgotten(s slice) {
	r.t.Helper()
	if got := r.handed(s, 0); len(got) > 0 {
		r.t.Fatalf("%d spends are still kept", len(got))
	}
}

func TestEveryAttestedStepIsKeptUntilItIsArchived(t *testing.T) {
	defer func(old int) { kept.PageSpends = old }(kept.PageSpends)
	kept.PageSpends = 7
	r := newArchivingRig(t, Config{})
	a, b, c := r.entry(0, 1, 20), r.entry(0, 2, 11), r.entry(0, 3, 5)
	first := r.deliver(r.stepsOn(nil, 0, []*wire.Ahead{a}, []*wire.Ahead{b}))
	again := r.deliver(r.slice(0, a, c)) // the leader has given up on the first, which may be locked all the same
	r.settle()
	r.send(shard1, &wire.Archived{Round: 1})
	r.wantKept(first, 0, a)
	r.wantKept(first, 1, a, b)
	r.wantKept(again, 0, a, c)

	r.send(follower, &wire.Archived{Round: 1})
	r.wantForgotten(first)
	r.wantForgotten(again)
}

func TestNothingIsKeptWithoutAnArchive(t *testing.T) {
	r := newArchivingRig(t, Config{})
	before := r.deliver(r.slice(0, r.entry(0, 1, 5)))
	r.settle()
	r.Roster.Archive = ""
	r.wantForgotten(r.deliver(r.slice(0, r.entry(0, 2, 5))))
	r.wantForgotten(before)
}

func TestTheLargestShardForgetsItsOldestSliceAtTheBound(t *testing.T) {
	r := newArchivingRig(t, Config{KeptBytes: 500 * proof.SpendSize})
	quiet := r.entry(1, 1, 10)
	ofDeadShard := r.deliver(r.slice(1, quiet))
	var busy []slice
	for index := range uint64(8) {
		busy = append(busy, r.deliver(r.slice(0, r.entry(0, index+1, 100))))
		r.settle()
	}
	r.wantKept(ofDeadShard, 0, quiet)
	r.wantKept(busy[7], 0, busy[7].entries...)
	r.wantKept(busy[5], 0, busy[5].entries...)
	r.wantForgotten(busy[2])
}
