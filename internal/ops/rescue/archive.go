package rescue

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
)

// archive writes what the lost replicas would have.
func (r *Rescue) archive(ctx context.Context, tails []*tail, latest chain.Round) error {
	if r.Archive == nil {
		return nil
	}
	for _, t := range tails {
		if err := r.archiveTail(ctx, t); err != nil {
			return err
		}
	}
	if !slices.Contains(r.Shards, 0) {
		return nil
	}
	return r.archiveRounds(ctx, latest)
}

// archiveTail continues the shard's chain with a tail that is known to be right.
func (r *Rescue) archiveTail(ctx context.Context, t *tail) error {
	end := t.end
	if len(t.missing) > 0 {
		last := t.missing[len(t.missing)-1]
		end = archive.Link{First: end.Last + 1, Last: last, NeedsBase: last}
		if _, err := r.Archive.PutRun(ctx, archive.Run{Link: end, Shard: t.shard, Gap: true}, nil); err != nil {
			return err
		}
		r.Say(fmt.Sprintf("shard %d: the leaves of rounds %d to %d were found, but not their signed spends, so the archive has a gap there", t.shard, end.First, last))
	}
	spends := 0
	for _, s := range t.slices {
		end = archive.Link{First: end.Last + 1, Last: s.Round, NeedsBase: end.NeedsBase}
		v := s.variants[0]
		if _, err := r.Archive.PutRun(ctx, archive.Run{Link: end, Shard: t.shard, Leaves: v.leaves}, v.spends); err != nil {
			return err
		}
		spends += len(v.spends)
		delete(r.variants, s.Request)
	}
	if spends > 0 {
		r.Say(fmt.Sprintf("shard %d: archived the %d spends of rounds %d to %d, which only the checkers had", t.shard, spends, t.slices[0].Round, end.Last))
	}
	return nil
}

// archiveRounds does shard 0's work of archiving the rounds, up to latest.
func (r *Rescue) archiveRounds(ctx context.Context, latest chain.Round) error {
	end, err := r.Archive.RoundsChain().Tip(ctx)
	if err != nil || end.Last >= latest.Header.Round {
		return err
	}
	parent, err := r.round(ctx, end.Last)
	if err != nil {
		return err
	}
	err = r.walkBatches(ctx, parent, latest, func(parent chain.Round, rounds []chain.Round) error {
		_, err := r.Archive.PutRounds(ctx, parent.Header, rounds)
		return err
	})
	if errors.Is(err, fs.ErrExist) { // a new replica has them, and has taken over
		return nil
	}
	return err
}
