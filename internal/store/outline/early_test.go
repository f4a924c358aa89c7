package outline

import (
	"sync/atomic"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

// takeOver has a tree that was loaded early go on as the replica's, and counts the files that it must still read.
func (r *replica) takeOver(early *Early, round uint64) int64 {
	r.t.Helper()
	var opened atomic.Int64
	r.disk.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpRead {
			opened.Add(1)
		}
		return nil
	})
	r.tree, r.outline = early.Adopt(r.disk, shape, &r.store, 1)
	r.t.Cleanup(r.tree.Close)
	if restored := r.outline.Restore(round, 0, subtrees-1, r.roots[round], 2); len(restored) != subtrees {
		r.t.Fatalf("only subtrees %v were restored at round %d", restored, round)
	}
	reads := opened.Load()
	r.round = round
	r.proveSome(r.tree.Start(round, 0, subtrees-1, r.roots[round]))
	r.must(r.outline.Begin(round))
	for range lag {
		r.apply(20)
	}
	r.restart(r.round, subtrees)
	return reads
}

func TestATreeThatIsLoadedEarlyReadsOnlyTheLastRoundsAtTheSwitch(t *testing.T) {
	for name, c := range map[string]struct {
		unfollowed int    // rounds before the switch
		lost       uint64 // rounds that the leaves on disk lack
		quick      bool
	}{
		"it has followed every round":     {0, 0, true},
		"the last round was not flushed":  {0, 1, true},
		"it is ahead of the leaves":       {0, lag, false},
		"the files it needs were trimmed": {200, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newHistory(3000).start(t, disk.NewMem(), 0, 1)
			early := NewEarly(r.disk, shape)
			for range 100 {
				r.apply(20)
				for early.Follow(false, 2) {
					continue
				}
			}
			for range c.unfollowed {
				r.apply(20)
			}
			if reads := r.takeOver(early, r.round-c.lost); c.quick != (reads <= 3) {
				t.Errorf("it read %d files", reads)
			}
		})
	}
}
