package lostdata

import (
	"context"
	"fmt"

	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/store/archive"
)

// While an archive moves, each shard changes places when it can, and the seats let go of what
// either place has. So neither need be whole, and the other is one more source of spends and rounds.

// formers yields the places that the archive has left, and that can be read. It opens each when it is first needed.
func (r *Search) formers(yield func(*archive.Archive) bool) {
	for i, open := range r.Formers {
		a, tried := r.opened[i]
		if !tried {
			var err error
			if a, err = open(); err != nil {
				r.Say(fmt.Sprintf("going on without a former archive: %v", err))
			}
			r.opened[i] = a
		}
		if a != nil && !yield(a) {
			return
		}
	}
}

// rebuilt is the last run that was made from an archive's signed spends.
type rebuilt struct {
	run    archive.Run
	spends []spendbatch.Spend
}

// fromSpends returns what an archive's signed spends have of a slice.
func (t *tail) fromSpends(ctx context.Context, a *archive.Archive, c change) (*variant, error) {
	last, err := t.rebuilt[a], error(nil)
	if c.Round < last.run.First || c.Round > last.run.Last {
		last.run, last.spends, err = a.RunFromSpends(ctx, c.Shard, c.Round)
		t.rebuilt[a] = last
	}
	if archive.Unreachable(err) {
		return nil, err
	}
	var batch spendbatch.Batch
	for i, leaf := range last.run.Leaves {
		if leaf.Round == c.Round {
			batch = append(batch, last.spends[i]...)
		}
	}
	return newVariant(batch, c.Round), nil
}
