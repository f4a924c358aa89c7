package lostdata

import (
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/known"
)

// The archive leaves an idle round's roots out, and has no round 0 to take them from.
func TestTheLastRoundOfANetworkWithNoSpendsIsShownWithItsRoots(t *testing.T) {
	w := newWorld(t, 0, [roster.Seats]seat{})
	for range 3 {
		w.Add(proof.EmptyRoots(), 0)
	}
	_, err := w.search.Archive.PutRounds(t.Context(), w.Rounds[0].Header, w.Rounds[1:])
	w.must(err)
	way, err := w.search.WayToLastArchived(t.Context(), proof.NewVerifier(w.Network), 0)
	w.must(err)
	if len(way) != 1 || way[0].Header != w.Latest().Header {
		t.Fatalf("it shows %d rounds, and not just the last", len(way))
	}
	w.must(way[0].Check())
}

// A replica that archives a round long afterwards no longer has its roots, and certifiers take no round without them.
func TestOpenALastRoundThatWasArchivedLateIsShownWithItsRoots(t *testing.T) {
	w := newWorld(t, 1, [roster.Seats]seat{})
	late := w.Latest()
	late.Roots = nil
	_, err := w.search.Archive.PutRounds(t.Context(), w.Rounds[0].Header, []chain.Round{late})
	w.must(err)
	way, err := w.search.WayToLastArchived(t.Context(), proof.NewVerifier(w.Network), 0)
	w.must(err)
	if !way[0].Thin() {
		w.must(way[0].Check()) // the genesis's roots must not stand in for them
	}
	known.Check(t, !way[0].Thin(), "the round has no roots")
}

func TestARefusalSaysWhetherTheArchiveHasTheCertificate(t *testing.T) {
	w := newWorld(t, 3, [roster.Seats]seat{})
	a := w.search.Archive
	_, err := a.PutRounds(t.Context(), w.Rounds[0].Header, w.Rounds[1:3])
	w.must(err)
	_, err = a.PutRun(t.Context(), archive.Run{Link: archive.Link{First: 1, Last: 3, NeedsBase: 3}, Gap: true}, nil)
	w.must(err)
	newest, err := w.search.NewestArchived(t.Context())
	w.must(err)
	for known, want := range map[int]string{1: "has round 3, but", 2: "has round 3 without its certificate"} {
		latest := w.Rounds[known]
		err := w.search.ExplainRefusal(t.Context(), CheckForward("the archive", newest, latest, nil), newest, latest, nil)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("certifiers at round %d are refused with %v", known, err)
		}
	}
	w.must(w.search.ExplainRefusal(t.Context(), nil, newest, w.Rounds[3], nil))
}
