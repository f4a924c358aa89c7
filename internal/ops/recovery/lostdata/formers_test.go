package lostdata

import (
	"context"
	"errors"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/store/archive"
)

func TestAFormerArchiveGivesTheSpendsAndRoundsThatNothingElseHas(t *testing.T) {
	former := archivedWorld(t)
	w := newWorld(t, 6, allHonest)
	w.must(w.search.Prepare(t.Context(), w.Rounds[2]))

	cfg := w.search.Config
	cfg.Consult = func(context.Context, roster.Node, any) ([]any, error) { return nil, nil }
	if New(cfg).Prepare(t.Context(), w.Latest()) == nil {
		t.Fatal("the present place is enough")
	}
	cfg.Formers = []func() (*archive.Archive, error){
		func() (*archive.Archive, error) { return nil, errors.New("it is gone") },
		func() (*archive.Archive, error) { return former.search.Archive, nil },
	}
	w.must(New(cfg).Prepare(t.Context(), w.Latest()))
	w.wantArchived()
}
