package rescue

import (
	"testing"

	"keelstone.example/keelstone/internal/store/archive"
)

func TestAGapThatNoBaseIsPastIsFilledFromTheSeats(t *testing.T) {
	for _, last := range []uint64{2, 4, 6} {
		w := newWorld(t, 6, allHonest)
		w.must(w.rescue.Prepare(t.Context(), w.Rounds[1]))
		w.putBases(1)
		_, err := w.rescue.Archive.PutRun(t.Context(), archive.Run{Link: archive.Link{First: 2, Last: last, NeedsBase: last}, Gap: true}, nil)
		w.must(err)
		w.must(w.rescue.Prepare(t.Context(), w.Latest()))
		w.wantArchived()
	}
}
