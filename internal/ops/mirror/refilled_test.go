package mirror

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/store/archive"
)

// Replicas write the rounds that an archive has lost as one run, which may go past the mirror's round.
func TestAMirrorFollowsAnArchiveThatWentBackAndWasFilledAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := serve(t, 2*time.Second)
		w.certify(w.fresh(1)...)
		goBack := w.bucket.Snapshot()
		seen := w.fresh(2)
		leaves := w.bind(seen)
		w.archiveRun(archive.Run{Leaves: leaves}, seen)
		time.Sleep(5 * time.Second)
		synctest.Wait()

		unseen := w.fresh(2)
		leaves = append(leaves, w.bind(unseen)...)
		goBack()
		_, err := w.archive.PutRounds(t.Context(), w.Rounds[1].Header, w.Rounds[2:])
		w.must(err)
		w.last = 1
		w.archiveRun(archive.Run{Leaves: leaves}, slices.Concat(seen, unseen))
		w.certify(w.fresh(1)...)
		time.Sleep(20 * time.Second)
		for _, leaf := range w.all() {
			if r, err := c.Lookup(t.Context(), leaf.ID, 0); r.Outcome != client.Spent {
				t.Errorf("a state of round %d is %v: %v", leaf.Round, r.Outcome, err)
			}
		}
	})
}
