package archiver

import (
	"context"
	"maps"
	"slices"

	"keelstone.example/keelstone/internal/shard/meters"
)

// packWriter packs the small runs of leaves since the oldest base. A recovery reads all of those, and they may span
// years, so that must not wait for anyone to prune. Only the leader does this, and it deletes nothing, as it has no such right in a bucket.
type packWriter struct {
	next uint64 // a round in the next folder to pack; zero until it has looked
}

func (w *packWriter) work(ctx context.Context, v view) (progress, error) {
	if !v.leading || v.archive.InFolder() { // see folderPruner
		return progress{}, nil
	}
	if w.next == 0 {
		span := v.span(v.round)
		bases, err := v.archive.NewestBases(ctx, span.First, span.Last)
		if err != nil || len(bases) == 0 {
			return progress{pause: sweepEvery}, err
		}
		w.next = slices.Min(slices.Collect(maps.Values(bases))) + 1
	}
	next, size, err := v.archive.LeavesChain(v.Shard).Pack(ctx, w.next, v.leaves.last)
	if err != nil || next == w.next {
		return progress{}, err
	}
	meters.ArchiveBytes.Add(float64(size))
	v.cost.add(size)
	w.next = next
	return progress{pause: v.cost.at(sweepRate)}, nil
}
