package archive

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
)

// withGap returns a whole archive, and a copy of its rounds in which shard 0 has a gap in rounds 3 to 7.
func withGap(t *testing.T) (whole, holed *record) {
	r := newRecord(t)
	for subtree := range uint8(7) {
		r.certify(subtree)
	}
	for _, run := range [][2]uint64{{1, 3}, {4, 4}, {5, 5}, {6, 8}} {
		r.run(0, run[0], run[1])
	}
	c := *r
	c.memory = new(buckettest.Memory)
	var err error
	c.Archive, err = Claim(t.Context(), c.memory, r.Network.ID)
	must(t, err)
	_, err = c.PutRounds(t.Context(), r.Rounds[0].Header, r.Rounds[1:])
	must(t, err)
	c.run(0, 1, 2)
	c.mark(3, 7)
	_, err = c.PutRun(t.Context(), Run{Link: Link{8, 8, 7}}, nil)
	must(t, err)
	return r, &c
}

func (r *record) mark(first, last uint64) {
	_, err := r.PutRun(r.Context(), Run{Link: Link{first, last, last}, Gap: true}, nil)
	must(r.T, err)
}

// wantGaps requires that both the quick search and the full one find those.
func (r *record) wantGaps(from uint64, want ...Link) {
	r.Helper()
	gaps, err := r.LostGaps(r.Context(), 0, from)
	must(r.T, err)
	var links []Link
	var losses []error
	for _, gap := range gaps {
		links, losses = append(links, gap.Link), append(losses, gap.Loss())
	}
	if all := r.vanished(0, from); fmt.Sprint(links) != fmt.Sprint(want) || fmt.Sprint(all) != fmt.Sprint(losses) {
		r.Errorf("from round %d it finds the gaps %v and the losses %v, and should find %v", from, links, all, want)
	}
}

func TestAGapIsALossUnlessTheArchiveWasBegunAfterIt(t *testing.T) {
	_, c := withGap(t)
	c.wantGaps(1, Link{3, 7, 7})
	c.wantGaps(8)

	c.loseWithSpends(Run{Link: Link{First: 1, Last: 2}})
	c.lose(Run{Link: Link{First: 3}}.Name())
	c.mark(1, 7)
	c.putBases(0, 0)
	c.wantGaps(1)
	must(t, c.memory.Create(t.Context(), basesOf(0).name(1), nil))
	c.wantGaps(1, Link{1, 7, 7})
}

func TestAGapIsFilledWithWhatAFormerPlaceHas(t *testing.T) {
	r, c := withGap(t)
	lacking := Run{Link: Link{First: 4, Last: 4}}
	r.lose(lacking.SpendsName())
	must(t, c.FillGap(t.Context(), r.Archive, 0, 3, func(Link) {}))
	c.wantGaps(1, Link{4, 4, 4})

	r.lose(lacking.Name())
	r.run(0, 4, 4)
	must(t, c.FillGap(t.Context(), r.Archive, 0, 4, func(Link) {}))
	c.wantGaps(1)
	runs, signed := c.RunsFrom(0, 1), 0
	for run, err := runs.Next(t.Context()); !errors.Is(err, ErrNotYet); run, err = runs.Next(t.Context()) {
		must(t, err)
		spends, err := c.Spends(t.Context(), run)
		must(t, err)
		for i, spend := range spends.All() {
			if leaf := r.leaves[signed]; run.Leaves[i] != leaf || spend.StateID() != leaf.ID {
				t.Errorf("%s has a wrong leaf or spend for round %d", run.Name(), leaf.Round)
			}
			signed++
		}
	}
	if signed != 6 {
		t.Errorf("rounds 1 to 7 have %d signed spends", signed)
	}
}

func TestAGapIsFilledPastADamagedRun(t *testing.T) {
	r, c := withGap(t)
	r.memory.Tamper(Run{Link: Link{First: 4, Last: 4}}.SpendsName(), func(data []byte) []byte {
		data[len(data)-1] ^= 1
		return data
	})
	must(t, c.FillGap(t.Context(), r.Archive, 0, 3, func(Link) {}))
	c.wantGaps(1, Link{4, 4, 4})
}

func TestAGapOfIdleRoundsIsClosed(t *testing.T) {
	r := newRecord(t)
	for _, subtree := range []uint8{5, 6, 200, 201} {
		r.certify(subtree)
	}
	r.run(0, 1, 2)
	r.mark(3, 3)
	r.mark(4, 5)
	gaps, err := r.LostGaps(t.Context(), 0, 1)
	must(t, err)
	for _, gap := range gaps {
		must(t, r.CloseIdleGap(t.Context(), r.twoShards(), gap))
	}
	r.wantGaps(1, Link{3, 3, 3})
}

func TestAGapIsNotFilledFromADroppedHistory(t *testing.T) {
	_, c := withGap(t)
	dropped := newRecord(t)
	for range 4 {
		dropped.certify(9)
	}
	dropped.run(0, 1, 5)
	if err := c.FillGap(t.Context(), dropped.Archive, 0, 3, func(Link) {}); !errors.Is(err, ErrOtherHistory) {
		t.Errorf("got %v", err)
	}
	c.wantGaps(1, Link{3, 7, 7})
}

func TestAnIdleShardNeedsNoRunBesideAnothersGap(t *testing.T) {
	r := newRecord(t)
	parent := r.Latest()
	r.certify(5)
	thin := r.Latest()
	thin.Roots = nil
	_, err := r.Replacing().PutRounds(t.Context(), parent.Header, []chain.Round{thin})
	must(t, err)
	r.mark(1, 2)
	must(t, r.CheckEnd(t.Context(), r.twoShards(), 1, 2))
}

// A shard that has no spends before its gap has only an old base to show that the archive was in use by then.
func TestAPruneLeavesAGapALoss(t *testing.T) {
	gap := Link{1, 3, 3}
	mark := func(r *record) { r.mark(gap.First, gap.Last) }
	for name, c := range map[string]struct{ before, after func(*record) }{
		"at the chain's end": {before: mark},
		"behind a mended run, which does not name it": {before: func(r *record) {
			mark(r)
			r.run(0, 4, 5)
		}},
		"that is marked only later": {after: mark},
		"that was given up for a while": {
			before: func(r *record) {
				mark(r)
				must(t, r.memory.Create(t.Context(), spendsFromName, []byte("4")))
			},
			after: func(r *record) { r.lose(spendsFromName) },
		},
	} {
		r := newRecord(t)
		r.certify(200)
		r.putBases(0, 1)
		r.certify(0, 1)
		for range keptBases {
			r.certify(200)
			r.putBases(0, 1)
		}
		if c.before != nil {
			c.before(r)
		}
		if pruned := r.mustPrune(r.memory); len(pruned.Bases) != 4 {
			t.Errorf("with a gap %s, it deleted the bases %v", name, pruned.Bases)
		}
		if c.after != nil {
			c.after(r)
		}
		if lost := r.vanished(0, 1); len(lost) != 1 || lost[0].Error() != (Run{Link: gap}).Loss().Error() {
			t.Errorf("with a gap %s, the losses are %v", name, lost)
		}
	}
}

func TestAPruneMakesNoLossOfAGapFromBeforeTheArchive(t *testing.T) {
	r := newRecord(t)
	r.lose(basesOf(0).name(1))
	r.certify(0)
	r.mark(1, 2)
	for range keptBases + 2 {
		r.putBases(0, 0)
		r.certify(200)
	}
	if pruned := r.mustPrune(r.memory); len(pruned.Bases) != 2 {
		t.Errorf("it deleted the bases %v", pruned.Bases)
	}
	r.wantGaps(1)
}

func TestNoBaseIsDeletedUntilTheFirstIsOnRecord(t *testing.T) {
	r := newAged(t)
	pruned, err := r.prune(mangling{r.memory, firstBases, func([]byte) []byte { return nil }})
	if kept := r.baseRounds(); err != nil || len(pruned.Problems) != 1 || !slices.Equal(kept, r.bases) {
		t.Errorf("it keeps %v of %v: %v %v", kept, r.bases, pruned.Problems, err)
	}
}
