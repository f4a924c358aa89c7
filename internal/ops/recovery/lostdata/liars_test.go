package lostdata

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/proof"
)

// leavesUpTo returns the leaves of the rounds up to one, in ID order.
func (w *world) leavesUpTo(last uint64) (leaves []proof.Leaf) {
	for round := uint64(1); round <= last; round++ {
		leaves = append(leaves, newVariant(spendbatch.Batch(slices.Concat(w.spends[round]...)), round).leaves...)
	}
	slices.SortFunc(leaves, func(a, b proof.Leaf) int { return a.ID.Compare(b.ID) })
	return leaves
}

// putBase archives some leaves as their subtree's base, leaving out those of other subtrees.
func (w *world) putBase(subtree uint8, round uint64, leaves []proof.Leaf) {
	own := slices.DeleteFunc(slices.Clone(leaves), func(leaf proof.Leaf) bool { return leaf.ID[0] != subtree })
	_, err := w.search.Archive.PutBase(w.Context(), subtree, round, func(visit func([]proof.Leaf) error) error { return visit(own) })
	w.must(err)
}

func (w *world) putBases(round uint64) {
	leaves := w.leavesUpTo(round)
	for subtree := range proof.Subtrees {
		w.putBase(uint8(subtree), round, leaves)
	}
}

// A base that is later than a slice gives the right root whatever the slice holds.
func TestASliceThatLaterBasesCoverIsStillChecked(t *testing.T) {
	for name, liar := range map[string]seat{"swapped": swaps, "cut": omits} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, [roster.Seats]seat{liar, liar, honest})
			w.putBases(3)
			w.must(w.search.Prepare(t.Context(), w.Latest()))
			w.wantArchived()
		})
	}
}

func TestASliceThatOnlyLiarsHaveIsAGapIfBasesCoverIt(t *testing.T) {
	w := newWorld(t, 3, [roster.Seats]seat{swaps, swaps, onlyOf(3)})
	w.putBases(2)
	w.must(w.search.Prepare(t.Context(), w.Latest()))
	runs := w.search.Archive.RunsFrom(0, 1)
	gap, err := runs.Next(t.Context())
	w.must(err)
	last, err := runs.Next(t.Context())
	w.must(err)
	if !gap.Gap || gap.Last != 2 || !slices.Equal(last.Leaves, newVariant(spendbatch.Batch(slices.Concat(w.spends[3]...)), 3).leaves) {
		t.Errorf("the archive has %+v and %+v", gap, last)
	}
}

// In round 2, shard 0 gives the top half of its range away. Liars add a spend to round 1, in that half.
func TestLiarsAddNoLeafOutsideTheShardsPresentRange(t *testing.T) {
	var extra spendbatch.Spend
	pads := func(_ *world, spends []spendbatch.Spend) []spendbatch.Spend {
		return append(slices.DeleteFunc(slices.Clone(spends), func(s spendbatch.Spend) bool { return s.StateID()[0] >= 128 }), extra)
	}
	w := newWorld(t, 1, [roster.Seats]seat{pads, pads, honest})
	for source := "x"; extra == nil || extra.StateID()[0] < 128; source += "x" {
		extra = w.sign(source)
	}
	if !slices.ContainsFunc(w.spends[1], func(s spendbatch.Spend) bool { return s.StateID()[0] >= 128 }) {
		t.Fatal("round 1 has no leaf in the top half")
	}
	one := w.Latest()
	split := one.Child(one.Header.Time, proof.Cut{{Shard: 0, First: 0, Last: 127}, {Shard: 1, First: 128, Last: 255}}, one.Roots, one.Header.Leaves, nil)
	found, err := w.search.findTail(t.Context(), 0, one, []chain.Block{split})
	w.must(err)
	w.must(w.search.verify(t.Context(), found, split, false))
	if len(found.slices) != 1 || !slices.Equal(found.slices[0].variants[0].leaves, w.leavesUpTo(1)) {
		t.Errorf("it believes %+v", found.slices)
	}
}

func TestRoundsWithoutTheirRootsDoNotDisplaceWholeOnes(t *testing.T) {
	w := newWorld(t, 2*wire.MaxRecent, [roster.Seats]seat{honest, honest, honest, honest, honest, honest, honest})
	w.search.Consult = func(ctx context.Context, to roster.Node, m any) ([]any, error) {
		request, ok := m.(*wire.RoundsRequest)
		if !ok || to.Index > 1 {
			return w.consult(ctx, to, m)
		}
		thin := slices.Clone(w.Rounds[min(int(request.From)+to.Index*wire.MaxRecent, len(w.Rounds)):])
		for i := range thin {
			thin[i].Roots = nil
		}
		return []any{&wire.Recent{Rounds: thin}}, nil
	}
	w.must(w.search.Prepare(t.Context(), w.Latest()))
	w.wantArchived()
}

// delay has some seats take so long over each page of spends.
func (w *world) delay(d time.Duration, seats ...int) {
	w.search.Consult = func(ctx context.Context, to roster.Node, m any) ([]any, error) {
		if _, paged := m.(*kept.Request); paged && slices.Contains(seats, to.Index) {
			select {
			case <-time.After(d):
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		return w.consult(ctx, to, m)
	}
}

func TestTwoSlowSeatsDelayARecoveryOnlyOnce(t *testing.T) {
	for _, d := range []time.Duration{300 * time.Millisecond, 3900 * time.Millisecond, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 40, [roster.Seats]seat{honest, honest, honest, restarted, restarted, restarted, restarted})
			w.delay(d, 0, 1)
			began := time.Now()
			w.must(w.search.Prepare(t.Context(), w.Latest()))
			w.wantArchived()
			if took := time.Since(began); took > firstPatience {
				t.Errorf("with %v a page, 40 rounds took %v", d, took)
			}
		})
	}
}

func TestTheOnlySeatThatHasTheSpendsIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 5, [roster.Seats]seat{honest, swaps, swaps, restarted, restarted, restarted, restarted})
		w.delay(3*time.Second, 0)
		w.must(w.search.Prepare(t.Context(), w.Latest()))
		w.wantArchived()
	})
}

func TestSpendsInAnyOrderAreArchivedInOrder(t *testing.T) {
	reverses := func(_ *world, spends []spendbatch.Spend) []spendbatch.Spend {
		spends = slices.Clone(spends)
		slices.Reverse(spends)
		return spends
	}
	repeats := func(_ *world, spends []spendbatch.Spend) []spendbatch.Spend {
		return append(slices.Clone(spends[1:]), spends[1])
	}
	w := newWorld(t, 3, [roster.Seats]seat{repeats, repeats, reverses})
	w.must(w.search.Prepare(t.Context(), w.Latest()))
	w.wantArchived()
}
