package archive

import (
	"context"
	"maps"
	"slices"
	"sort"

	"keelstone.example/keelstone/proof"
)

// LastWhole returns the archive's commit point: the last round of which it has the certificate, and every shard's
// leaves. Those are separate objects with separate writers, so a busy archive mostly has parts of later rounds too.
//
// It goes by the ends of the chains, and verifies nothing. Only a Source can tell whether the leaves are right.
func (a *Archive) LastWhole(ctx context.Context, network *proof.Network) (uint64, error) {
	end, err := a.RoundsChain().Tip(ctx)
	if err != nil || end.Last == 0 {
		return 0, err
	}
	last, _, err := a.storedRound(ctx, end.Last)
	if err != nil {
		return 0, err
	}
	whole := end.Last
	for _, span := range last.Cut {
		held, err := a.heldUpTo(ctx, span)
		if err == nil && held < whole {
			whole, err = a.idleUpTo(ctx, network, span.Shard, held, whole)
		}
		if err != nil {
			return 0, err
		}
	}
	return whole, nil
}

// heldUpTo returns the round that a shard's bases and runs reach together. A gap ends that, unless the bases are past it.
func (a *Archive) heldUpTo(ctx context.Context, span proof.ShardCut) (uint64, error) {
	end, err := a.LeavesChain(span.Shard).Tip(ctx)
	if err != nil {
		return 0, err
	}
	based, err := a.BasedUpTo(ctx, span.First, span.Last)
	if err != nil || based >= end.NeedsBase {
		return max(based, end.Last), err
	}
	held := end.Last
	for round := end.NeedsBase; round > based; { // each run names the last gap before it
		link, _, err := a.LeavesChain(span.Shard).End(ctx, round)
		if err != nil || link.First == 0 {
			return held, err
		}
		_, gap, err := a.gapAt(ctx, span.Shard, link.First)
		if err != nil {
			return 0, err
		}
		if gap {
			held = max(based, link.First-1)
		}
		if round = link.First - 1; link.NeedsBase > 0 {
			round = min(round, link.NeedsBase)
		}
	}
	return held, nil
}

// BasedUpTo returns the round that the bases of all the subtrees from first to last have reached, or zero if one has none.
func (a *Archive) BasedUpTo(ctx context.Context, first, last uint8) (uint64, error) {
	bases, err := a.NewestBases(ctx, first, last)
	if err != nil || len(bases) <= int(last-first) {
		return 0, err
	}
	return slices.Min(slices.Collect(maps.Values(bases))), nil
}

// idleUpTo returns the last round, up to a limit, by which a shard is known to have added nothing since another.
func (a *Archive) idleUpTo(ctx context.Context, network *proof.Network, shard uint16, since, limit uint64) (uint64, error) {
	var err error
	gained := func(round uint64) bool {
		var found gain
		if err == nil {
			found, err = a.gainIn(ctx, network, shard, since+1, round)
		}
		return found != gainedNone
	}
	if !gained(limit) {
		return limit, err
	}
	idle := since + uint64(sort.Search(int(limit-since), func(i int) bool { return gained(since + 1 + uint64(i)) }))
	// A round that cannot be read looks like one that added leaves. That is damage, and no reason to give rounds up.
	for _, round := range []uint64{since, idle + 1} {
		if err == nil && round > 0 {
			_, _, err = a.storedRound(ctx, round)
		}
	}
	return idle, err
}
