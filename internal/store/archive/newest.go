package archive

import (
	"context"
	"maps"
	"slices"
)

// NewestRound returns the last round that any object shows to have been certified: one of
// rounds, a base, or one of some shards' leaves or spends. If a read fails it cannot tell.
func (a *Archive) NewestRound(ctx context.Context, shards []uint16) (uint64, error) {
	bases, err := a.NewestBases(ctx, 0, 255)
	if err != nil {
		return 0, err
	}
	rounds, chains := slices.Collect(maps.Values(bases)), []Chain{a.RoundsChain()}
	for _, shard := range shards {
		spends, err := a.spendsAt(ctx, shard, Newest)
		if err != nil {
			return 0, err
		}
		rounds, chains = append(rounds, spends.Last), append(chains, a.LeavesChain(shard))
	}
	for _, c := range chains {
		end, err := c.Tip(ctx)
		if err != nil {
			return 0, err
		}
		rounds = append(rounds, end.Last)
	}
	return slices.Max(rounds), a.CheckLabel(ctx) // a bucket that was emptied meanwhile lists nothing
}
