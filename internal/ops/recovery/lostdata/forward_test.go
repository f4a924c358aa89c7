package lostdata

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// The archive leaves an idle round's roots out, and has no round 0 to take them from.
func TestTheLastRoundOfANetworkWithNoSpendsIsShownWithItsRoots(t *testing.T) {
	w := newWorld(t, 0, [roster.Seats]seat{})
	for range 3 {
		w.Add(proof.EmptyRoots(), 0)
	}
	_, err := w.search.Archive.PutRounds(t.Context(), w.Rounds[0].Header, w.Rounds[1:])
	w.must(err)
	way, err := w.search.WayTo(t.Context(), 3, proof.NewVerifier(w.Network), 0)
	w.must(err)
	if len(way) != 1 || way[0].Header != w.Latest().Header {
		t.Fatalf("it shows %d rounds, and not just the last", len(way))
	}
	w.must(way[0].Check())
}

// A replica that archives a round long afterwards no longer has its roots, and certifiers take no round without them.
func TestALastRoundThatWasArchivedLateIsShownWithItsRoots(t *testing.T) {
	w := newWorld(t, 1, allHonest)
	w.must(w.search.stageTail(t.Context(), 0, w.Latest()))
	late := w.Latest()
	late.Roots = nil
	_, err := w.search.Archive.PutRounds(t.Context(), w.Rounds[0].Header, []chain.Round{late})
	w.must(err)
	way, err := w.search.WayTo(t.Context(), 1, proof.NewVerifier(w.Network), 0)
	w.must(err)
	w.must(way[0].Check())
}

func TestNoRoundIsShownWhoseLeavesCannotBeFound(t *testing.T) {
	w := newWorld(t, 3, allHonest)
	w.must(w.search.Complete(t.Context(), w.Rounds[3:]))
	want := func(round uint64, when string) {
		t.Helper()
		if last, err := w.search.LastToRebuild(t.Context(), proof.NewVerifier(w.Network)); last != round || err != nil {
			t.Errorf("%s, it shows round %d: %v", when, last, err)
		}
	}
	lose := func([]byte) []byte { return nil }
	w.seats = [roster.Seats]seat{}
	w.bucket.Tamper(objectOf("leaves/000", 3), lose)
	want(3, "with the last round's signed spends")
	w.bucket.Tamper(objectOf("spends/000", 3)+"-3", lose)
	want(2, "without them")
	w.seats = allHonest
	want(3, "with seats that have them")
}

func TestARefusalSaysWhatTheArchiveLacksOfItsLastRound(t *testing.T) {
	w := newWorld(t, 3, allHonest)
	w.must(w.search.stageTail(t.Context(), 0, w.Rounds[2]))
	check := func(newest, reached uint64, want string, wantWhole uint64) {
		t.Helper()
		if text, whole := w.search.EndsWithinARound(t.Context(), newest, reached); text != want || whole != wantWhole {
			t.Errorf("certifiers at round %d are told %q, and of round %d", reached, text, whole)
		}
	}
	_, err := w.search.Archive.PutRounds(t.Context(), w.Rounds[0].Header, w.Rounds[1:2])
	w.must(err)
	check(2, 0, "", 0)
	check(2, 1, "the archive has round 2 without its certificate", 1)
	_, err = w.search.Archive.PutRounds(t.Context(), w.Rounds[1].Header, w.Rounds[2:])
	w.must(err)
	check(3, 2, "the archive has round 3 without all its leaves", 2)
}
