package archiver

import (
	"context"
	"time"

	"keelstone.example/keelstone/internal/shard/meters"
	"keelstone.example/keelstone/proof"
)

// A restore reads a base and every run since. So a new base is due once those runs
// hold a quarter as many leaves as the base, or once they are a day's objects.
const (
	baseGrowth    = 4
	minBaseGrowth = 1 << 24 // leaves in the whole network, which take seconds to restore
	baseEvery     = 86_400  // rounds

	// baseRate is the bytes a second at which bases are written, on average.
	baseRate = 48 << 20
	// recheckEvery is how long the leader believes what it has seen of the bases.
	recheckEvery = 10 * time.Minute
)

// baseWriter keeps a recent base of each subtree. Each subtree's is of its own
// round, so a new leader, or a shard that a split has made, carries on from
// whatever the archive has. Only the leader does this.
type baseWriter struct {
	newest    map[uint8]base // nil until this term has looked
	checkedAt time.Duration
}

type base struct {
	exists        bool
	round, leaves uint64 // leaves is the whole network's
}

func (b base) restores(v view) bool { return b.exists && b.round >= v.needsBase }

func (b base) stale(now proof.Header) bool {
	if b.round >= now.Round {
		return false
	}
	added := now.Leaves - b.leaves
	return added > max(b.leaves/baseGrowth, minBaseGrowth) || added > 0 && now.Round-b.round > baseEvery
}

func (w *baseWriter) work(ctx context.Context, v view) (progress, error) {
	if !v.leading {
		w.newest = nil
		return progress{}, nil
	}
	if w.newest == nil || v.now-w.checkedAt > recheckEvery {
		if err := w.lookUp(ctx, v); err != nil {
			return progress{}, err
		}
	}
	var baseless, stale []uint8
	for subtree := range v.span(v.round).Subtrees {
		switch b := w.newest[subtree]; {
		case !b.restores(v):
			baseless = append(baseless, subtree)
		case b.stale(v.round.Header):
			stale = append(stale, subtree)
		}
	}
	p, due := progress{known: true, needsBase: v.needsBase, baseless: len(baseless)}, append(baseless, stale...)
	if len(due) == 0 || v.round.Header.Round < v.needsBase {
		return p, nil
	}
	subtree, now := due[0], v.round.Header
	size, err := v.archive.PutBase(ctx, subtree, now.Round, func(visit func([]proof.Leaf) error) error {
		return v.store.Scan(subtree, 0, now.Round, visit)
	})
	if err != nil {
		return progress{}, err
	}
	meters.ArchiveBytes.Add(float64(size))
	w.newest[subtree] = base{true, now.Round, now.Leaves}
	p.pause = time.Duration(size) * time.Second / baseRate
	return p, nil
}

func (w *baseWriter) lookUp(ctx context.Context, v view) error {
	span := v.span(v.round)
	rounds, err := v.archive.NewestBases(ctx, span.First, span.Last)
	if err != nil {
		return err
	}
	newest := map[uint8]base{}
	for subtree := range span.Subtrees {
		round, exists := rounds[subtree]
		then, err := v.Rounds.Get(min(round, v.round.Header.Round))
		if err != nil {
			return err
		}
		newest[subtree] = base{exists, round, then.Header.Leaves}
	}
	w.newest, w.checkedAt = newest, v.now
	return nil
}
