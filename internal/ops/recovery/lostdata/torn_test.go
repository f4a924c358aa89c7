package lostdata

import (
	"slices"
	"strconv"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/proof"
)

// tear leaves some rounds' leaves and spends as a store may that has acknowledged them, and keeps so many bytes of each.
func (w *world) tear(keep func(size int) int, rounds ...int) {
	for _, round := range rounds {
		for _, name := range []string{objectOf("leaves/000", round), objectOf("spends/000", round) + "-" + strconv.Itoa(round)} {
			w.bucket.Tamper(name, func(data []byte) []byte { return data[:keep(len(data))] })
		}
	}
}

var tears = map[string]func(int) int{"in its body": func(size int) int { return size - 40 }, "in its header": func(int) int { return 8 }}

func TestTornLastRunsAreWrittenAgainFromTheSeats(t *testing.T) {
	for name, keep := range tears {
		t.Run(name, func(t *testing.T) {
			w := archivedWorld(t)
			w.tear(keep, 5, 6)
			w.seats = [roster.Seats]seat{swaps, swaps}
			if w.search.Prepare(t.Context(), w.Latest()) == nil {
				t.Fatal("two liars were believed")
			}
			w.seats, w.search = [roster.Seats]seat{honest, honest, honest}, New(w.search.Config)
			w.must(w.search.Prepare(t.Context(), w.Latest()))
			w.wantArchived()
			w.must(w.restore())
		})
	}
}

func TestATornRunBeforeAWholeOneIsWrittenAgainFromTheSeats(t *testing.T) {
	for name, keep := range tears {
		t.Run(name, func(t *testing.T) {
			w := archivedWorld(t)
			w.tear(keep, 4)
			w.seats = [roster.Seats]seat{honest, honest, honest}
			w.must(w.search.Prepare(t.Context(), w.Latest()))
			w.wantArchived()
			w.must(w.restore())
		})
	}
}

// A seat may leave only once the archive can do without its copies.
func TestARoundCountsAsArchivedOnlyIfItsLeavesCanBeReadBack(t *testing.T) {
	for name, keep := range tears {
		for _, round := range []int{5, 6} {
			w := archivedWorld(t)
			w.must(w.search.CheckArchived(t.Context(), 0, 6))
			if w.tear(keep, round); w.search.CheckArchived(t.Context(), 0, 6) == nil {
				t.Errorf("round 6 is called archived, with the run of round %d torn %s", round, name)
			}
		}
	}
}

func TestAMissingRunIsWrittenAgainFromTheSeats(t *testing.T) {
	for _, rounds := range [][]int{{5}, {4, 5}} {
		w := archivedWorld(t)
		for _, round := range rounds {
			w.bucket.Tamper(objectOf("leaves/000", round), func([]byte) []byte { return nil })
			w.bucket.Tamper(objectOf("spends/000", round)+"-"+strconv.Itoa(round), func([]byte) []byte { return nil })
		}
		w.seats = [roster.Seats]seat{honest, honest, honest}
		w.must(w.search.Prepare(t.Context(), w.Latest()))
		w.wantArchived()
		w.must(w.restore())
	}
}

// No root needs them, but the seats are about to drop the last copy.
func TestSignedSpendsThatAloneAreTornAreWrittenAgainFromTheSeats(t *testing.T) {
	for _, keep := range tears {
		for _, round := range []int{4, 6} {
			w := archivedWorld(t)
			w.bucket.Tamper(objectOf("spends/000", round)+"-"+strconv.Itoa(round), func(data []byte) []byte { return data[:keep(len(data))] })
			w.seats = [roster.Seats]seat{honest, honest, honest}
			w.must(w.search.Prepare(t.Context(), w.Latest()))
			w.wantArchived()
		}
	}
}

// Seats keep minutes of spends after a start, or while the archive is not current.
func TestTornSignedSpendsAreWrittenAgainAsFarBackAsTheSeatsHaveThem(t *testing.T) {
	t.Parallel()
	w := newWorld(t, recentRuns+3, [roster.Seats]seat{honest, honest, honest})
	w.must(w.search.Complete(t.Context(), w.Rounds[len(w.Rounds)-1:]))
	w.putBases(1)
	w.flip(objectOf("spends/000", 1) + "-1")
	w.must(w.search.Prepare(t.Context(), w.Latest()))
	w.wantArchived()
}

// An idle round before the sixteenth is archived without its roots, and one shard's leaves cannot be checked against that.
func TestARoundWithoutItsRootsCountsAsArchivedIfALaterOneCanBeReadBack(t *testing.T) {
	w := newWorld(t, 0, [roster.Seats]seat{})
	w.Rounds[0].Cut = proof.EvenCut(2)
	w.search.Genesis = w.Rounds[0].Block
	for range 16 {
		parent := w.Latest().Header
		_, err := w.search.Archive.PutRounds(t.Context(), parent, []chain.Round{w.Idle()})
		w.must(err)
	}
	w.must(w.search.CheckArchived(t.Context(), 1, 9))
	stray := archive.Run{Link: archive.Link{First: 1, Last: 9}, Shard: 1, Leaves: []proof.Leaf{{ID: proof.Hash{200}, Round: 3}}}
	_, err := w.search.Archive.PutRun(t.Context(), stray, nil)
	w.must(err)
	if w.search.CheckArchived(t.Context(), 1, 9) == nil {
		t.Error("it is called archived with wrong leaves")
	}
}

func TestANewShardsEmptiedFirstRunsAreWrittenAgainFromTheSeats(t *testing.T) {
	for _, emptied := range [][]string{{"leaves/001"}, {"leaves/001", "spends/001"}} {
		w := newWorld(t, 0, allHonest)
		parent := w.Latest()
		split := parent.Child(parent.Header.Time+1, proof.EvenCut(2), parent.Roots, 0, nil)
		w.Rounds = append(w.Rounds, chain.Round{Block: split, Certificate: w.Keys.Sign(split.Header).Certificate})
		var leaves []proof.Leaf
		for i := 0; len(leaves) < 2; i++ {
			spend, round := w.sign(strconv.Itoa(i)), w.Latest().Header.Round+1
			if spend.StateID()[0] < 128 {
				continue
			}
			w.spends[round] = append(w.spends[round], spend)
			leaves = append(leaves, proof.Leaf{ID: spend.StateID(), Payload: spend.Payload(), Round: round})
			slices.SortFunc(leaves, func(a, b proof.Leaf) int { return a.ID.Compare(b.ID) })
			w.Add(chaintest.NewTree(proof.Standard, slices.Clone(leaves)).Roots(), uint64(len(leaves)))
		}
		for _, leaf := range leaves {
			run := archive.Run{Link: archive.Link{First: leaf.Round, Last: leaf.Round, NeedsBase: 1}, Shard: 1, Leaves: []proof.Leaf{leaf}}
			_, err := w.search.Archive.PutRun(t.Context(), run, w.spends[leaf.Round])
			w.must(err)
		}
		for _, series := range emptied {
			for _, name := range w.bucket.Names(series) {
				w.bucket.Tamper(name, func(data []byte) []byte { return data[:0] })
			}
		}
		w.must(w.search.mendRecent(t.Context(), 1, w.Latest()))
		run, err := w.search.Archive.RunsFrom(1, 2).Next(t.Context())
		if err != nil || len(run.Leaves) != 1 || run.NeedsBase != 1 {
			t.Errorf("with %v emptied, its first run is %+v: %v", emptied, run, err)
		}
	}
}
