package lostdata

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/store/archive"
)

func TestAGapThatNoBaseIsPastIsFilledFromTheSeats(t *testing.T) {
	for _, last := range []uint64{2, 4, 6} {
		w := newWorld(t, 6, allHonest)
		w.must(w.search.Prepare(t.Context(), w.Rounds[1]))
		w.putBases(1)
		_, err := w.search.Archive.PutRun(t.Context(), archive.Run{Link: archive.Link{First: 2, Last: last, NeedsBase: last}, Gap: true}, nil)
		w.must(err)
		w.must(w.search.Prepare(t.Context(), w.Latest()))
		w.wantArchived()
	}
}

func TestAGapThatAMoveLeftIsFilledFromTheFormerPlace(t *testing.T) {
	former := archivedWorld(t)
	w := newWorld(t, 6, allHonest)
	w.must(w.search.Prepare(t.Context(), w.Rounds[1]))
	w.putBases(1)
	_, err := w.search.Archive.PutRun(t.Context(), archive.Run{Link: archive.Link{First: 2, Last: 5, NeedsBase: 5}, Gap: true}, nil)
	w.must(err)
	w.seats = [roster.Seats]seat{onlyOf(6), onlyOf(6), onlyOf(6), restarted, restarted}
	cfg := w.search.Config
	cfg.Formers = []func() (*archive.Archive, error){func() (*archive.Archive, error) { return former.search.Archive, nil }}
	w.must(New(cfg).Prepare(t.Context(), w.Latest()))
	w.wantArchived()
}
