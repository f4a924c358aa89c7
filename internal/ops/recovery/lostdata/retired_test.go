package lostdata

import (
	"context"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// afterALongEpoch returns a world whose first keys have all retired, and a fork that they have signed since.
func afterALongEpoch(t *testing.T, rounds int) (w *world, fork *chaintest.Chain) {
	w, fork = newWorld(t, 0, [roster.Seats]seat{}), chaintest.New("lost", proof.EmptyRoots(), 0)
	fork.Add(chaintest.NewTree(proof.Standard, []proof.Leaf{{Round: 1}}).Roots(), 1)
	for range rounds {
		w.Idle()
		fork.Idle()
	}
	handover, _ := w.HandOver(chaintest.NewKeys("second")).Handover()
	w.must(w.search.Verifier.Learn(handover))
	w.Idle()
	return w, fork
}

// recent is a certifier's answer, with a path to the newest round.
func recent(c *chaintest.Chain, from uint64) *wire.Recent {
	newest := c.Latest().Header.Round
	from = min(from, newest)
	last := min(from+wire.MaxRecent-1, newest)
	return &wire.Recent{Rounds: c.Rounds[from : last+1], Tie: new(c.Consistency(last, newest))}
}

func TestAFinishedEpochIsArchivedFromTheOneSeatWhosePathsAreTrue(t *testing.T) {
	w, fork := afterALongEpoch(t, 3*wire.MaxRecent)
	w.search.Consult = func(_ context.Context, to roster.Node, m any) ([]any, error) {
		request, ok := m.(*wire.RoundsRequest)
		if !ok || to.Role != roster.Certifier || to.Index > 2 {
			return nil, context.DeadlineExceeded
		}
		truth, lie := recent(w.Chain, request.From), recent(fork, request.From)
		switch to.Index {
		case 1:
			lie.Tie.To, lie.Tie.Path = truth.Tie.To, truth.Tie.Path
		case 2:
			return []any{truth}, nil
		}
		return []any{lie}, nil
	}
	w.must(w.search.archiveRounds(t.Context(), 0, w.Latest()))
	archived := w.search.Archive.RoundsAfter(w.Rounds[0].Block, proof.NewVerifier(w.Network))
	for _, want := range w.Rounds[1:] {
		if got, err := archived.Next(t.Context()); err != nil || got.Header != want.Header {
			t.Fatalf("the archive lacks the true round %d: %v", want.Header.Round, err)
		}
	}
}

// A batch goes into a backup's history before the walk has reached the newest round.
func TestNoBatchIsTakenFromAnArchiveThatRetiredKeysForged(t *testing.T) {
	for _, forged := range []bool{false, true} {
		w, fork := afterALongEpoch(t, roundsInBatch+10)
		stored, want := w.Rounds, len(w.Rounds)-1
		if forged {
			stored, want = slices.Concat(fork.Rounds[:roundsInBatch+1], w.Rounds[roundsInBatch+1:]), 0
		}
		for run := range slices.Chunk(stored[1:], roundsInBatch) {
			_, err := w.search.Archive.PutRounds(t.Context(), stored[run[0].Header.Round-1].Header, run)
			w.must(err)
		}
		taken := 0
		err := w.search.walkBatches(t.Context(), w.Rounds[0], w.Latest(), func(_ chain.Round, rounds []chain.Round) error {
			taken += len(rounds)
			return nil
		})
		if taken != want || (err != nil) != forged {
			t.Errorf("forged: %v: it took %d rounds, want %d: %v", forged, taken, want, err)
		}
	}
}
