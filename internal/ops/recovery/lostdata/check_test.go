package lostdata

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// archivedWorld has six rounds in its archive, each in objects of its own, and bases of rounds 1 and 3.
func archivedWorld(t *testing.T) *world {
	w := newWorld(t, 6, [roster.Seats]seat{honest})
	for _, round := range w.Rounds[1:] {
		w.must(w.search.Complete(t.Context(), w.Rounds[round.Header.Round:round.Header.Round+1]))
	}
	w.putBases(1)
	w.putBases(3)
	w.seats[0] = restarted
	return w
}

func (w *world) drill(running *proof.Header) Verdict {
	v, err := Drill{Network: w.Network, Archive: w.search.Archive, Scratch: disk.NewMem(), Running: running, Waiting: func(string) {}}.Run(w.Context())
	w.must(err)
	return v
}

// restore fills a store as a new replica does, and compares its leaves.
func (w *world) restore() error {
	store, err := leafstore.Open(disk.NewMem(), leafstore.Tiny)
	w.must(err)
	defer store.Close()
	want := archive.Want{Round: w.Latest().Block, Last: 255, Shape: proof.Standard, Scratch: disk.NewMem(), Genesis: genesis.Of(w.Network)}
	source, err := w.search.Archive.Source(w.Context(), want)
	if err == nil {
		err = source.Fill(store)
	}
	if err != nil {
		return err
	}
	var got []proof.Leaf
	for subtree := range proof.Subtrees {
		w.must(store.Scan(uint8(subtree), 0, 6, func(leaves []proof.Leaf) error {
			got = append(got, leaves...)
			return nil
		}))
	}
	if !slices.Equal(got, w.leavesUpTo(6)) {
		w.Fatal("the store has other leaves")
	}
	return nil
}

func (w *world) flip(names ...string) []string {
	for _, name := range names {
		w.bucket.Tamper(name, func(data []byte) []byte {
			data[len(data)-1] ^= 1
			return data
		})
	}
	return names
}

func (w *world) remove(names ...string) []string {
	for _, name := range names {
		w.bucket.Tamper(name, func([]byte) []byte { return nil })
	}
	return names
}

func objectOf(series string, round int) string {
	return fmt.Sprintf("%s/000000/000/%03d", series, round)
}

// busyBase names a base of the subtree of one of round 2's leaves.
func (w *world) busyBase(round int) string {
	return objectOf(fmt.Sprintf("bases/%03d", w.spends[2][0].StateID()[0]), round)
}

func TestARecoveryARestoreAndACheckAgreeOnWhatAnArchiveCanGive(t *testing.T) {
	run := func(round int) string { return objectOf("leaves/000", round) }
	spends := func(round int) string { return fmt.Sprint(objectOf("spends/000", round), "-", round) }
	for name, c := range map[string]struct {
		spoil func(w *world) (named []string)
		lost  bool
	}{
		"nothing": {spoil: func(*world) []string { return nil }},
		"strays": {spoil: func(w *world) []string {
			for _, name := range []string{
				".DS_Store", "bases/.DS_Store", "leaves/000/000000/000/007~", "leaves/000/000000/000/.007.Xy12", "leaves/000/000000/000/007-7", "leaves/000/000000/000/007 copy",
				"rounds/000000/000/007.partial", "rounds/000000/001_$folder$", "spends/000/000000/000/007-7.tmp", w.busyBase(5) + ".swp",
			} {
				w.must(w.bucket.Create(w.Context(), name, []byte("stray")))
			}
			return nil
		}},
		"a missing base": {spoil: func(w *world) []string { w.remove(w.busyBase(3)); return nil }},
		"a damaged base": {spoil: func(w *world) []string { return w.flip(w.busyBase(3)) }},
		"every base":     {spoil: func(w *world) []string { return w.flip(w.bucket.Names("bases/")...) }},
		"a wrong base": {spoil: func(w *world) []string {
			w.putBase(w.spends[2][0].StateID()[0], 4, w.leavesUpTo(1))
			return []string{w.busyBase(4)}
		}},
		"runs that the bases cover": {spoil: func(w *world) []string { w.remove(run(1), run(2)); return nil }},
		"such a run and its spends": {spoil: func(w *world) []string {
			w.remove(run(2), spends(2))
			return []string{objectOf("spends/000", 2) + "-*"}
		}},
		"such a run, and a bit of its spends": {spoil: func(w *world) []string { w.remove(run(2)); return w.flip(spends(2)) }},
		"the last run and its spends, which bases cover": {spoil: func(w *world) []string {
			w.putBases(6)
			return w.remove(run(6), spends(6))[:1]
		}},
		"a damaged run": {spoil: func(w *world) []string { return w.flip(run(4), run(6)) }},
		"missing runs":  {spoil: func(w *world) []string { return w.remove(run(4), run(5))[:1] }},
		"the last run":  {spoil: func(w *world) []string { return w.remove(run(6)) }},
		"the last run's header": {spoil: func(w *world) []string {
			w.bucket.Tamper(run(6), func(data []byte) []byte { return data[:10] })
			return []string{run(6)}
		}},
		"two runs with their spends": {lost: true, spoil: func(w *world) []string { return w.flip(run(4), spends(4), run(6), spends(6)) }},
		"a base and the run before it": {lost: true, spoil: func(w *world) []string {
			w.remove(spends(2))
			return append(w.flip(w.busyBase(3)), w.remove(run(2))...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := archivedWorld(t)
			named := c.spoil(w)
			v := w.drill(nil)
			if v.Recoverable == c.lost || !c.lost && len(v.Problems) != len(named) {
				t.Errorf("the verdict is %v, with %v", v.Recoverable, v.Problems)
			}
			for _, name := range named {
				if !slices.ContainsFunc(v.Problems, func(p Problem) bool { return p.Object == name }) {
					t.Errorf("%s is not among %v", name, v.Problems)
				}
			}
			for what, err := range map[string]error{"recovery": w.search.Prepare(t.Context(), w.Latest()), "restore": w.restore()} {
				if c.lost != (err != nil) {
					t.Errorf("the %s gave %v", what, err)
				}
			}
		})
	}
}

func TestACheckNamesEveryBadObjectOfRoundsAndARecoveryAsksTheCertifiers(t *testing.T) {
	w := archivedWorld(t)
	named := append(w.flip(objectOf("rounds", 2)), w.remove(objectOf("rounds", 4))...)
	v := w.drill(nil)
	if v.Recoverable || v.Round.Round != 6 || len(v.Problems) != 2 || v.Problems[0].Object != named[0] || v.Problems[1].Object != named[1] {
		t.Errorf("the verdict is %+v", v)
	}
	w.must(w.search.Prepare(t.Context(), w.Latest()))
}

func TestACheckSeesThatAnArchiveLacksItsEnd(t *testing.T) {
	w := archivedWorld(t)
	w.remove(objectOf("rounds", 6))
	if v := w.drill(nil); v.Recoverable || !strings.Contains(v.Problems[0].What, "it has leaves of round 6") {
		t.Errorf("with leaves past the rounds, the verdict is %+v", v)
	}
	w.remove(objectOf("leaves/000", 6))
	if v := w.drill(nil); !v.Recoverable || v.Round.Round != 5 {
		t.Errorf("by itself, the verdict is %+v", v)
	}
	if v := w.drill(new(w.Latest().Header)); v.Recoverable || !strings.Contains(v.Problems[0].What, "the network has certified round 6") {
		t.Errorf("beside its network, the verdict is %+v", v)
	}
}

func TestACheckNamesSignedSpendsThatAreLostOrDamagedUnlessTheyWereDeletedOnPurpose(t *testing.T) {
	w := archivedWorld(t)
	want := append(w.remove(objectOf("spends/000", 1)+"-1"), w.flip(objectOf("spends/000", 2)+"-2")...)
	for from := range uint64(3) {
		v, err := Drill{Network: w.Network, Archive: w.search.Archive, Scratch: disk.NewMem(), SpendsFrom: from + 1, Waiting: func(string) {}}.Run(t.Context())
		w.must(err)
		if !v.Recoverable || !slices.EqualFunc(v.Problems, want[from:], func(p Problem, name string) bool { return p.Object == name }) {
			t.Errorf("from round %d it finds %+v", from+1, v)
		}
	}
}

func TestACheckReadsTheSpendsOfARunThatStartsBeforeTheFirstRoundThatIsKept(t *testing.T) {
	w := archivedWorld(t)
	w.remove(objectOf("leaves/000", 2), objectOf("spends/000", 1)+"-1", objectOf("spends/000", 2)+"-2")
	run := archive.Run{Link: archive.Link{First: 1, Last: 2}, Leaves: slices.SortedFunc(slices.Values(w.leavesUpTo(2)), proof.ChainOrder)}
	_, err := w.search.Archive.Replacing().PutRun(t.Context(), run, nil)
	w.must(err)
	for from, problems := range map[uint64]int{2: 1, 3: 0} {
		w.must(w.bucket.Replace(t.Context(), "spends-from.txt", fmt.Appendln(nil, from)))
		if v := w.drill(nil); len(v.Problems) != problems {
			t.Errorf("from round %d it finds %+v", from, v.Problems)
		}
	}
}
