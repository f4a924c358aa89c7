package archiver

import (
	"context"
	"errors"
	"time"

	"keelstone.example/keelstone/internal/store/archive"
)

const (
	// packAfter is how many rounds a chain must have gone past a folder, so that its last run is never packed.
	// Each replica waits packTurn more than the one before it, and so mostly finds the work done.
	packAfter, packTurn = maxRunRounds, 50
	// packEvery spaces the folders, so that a month of unpacked rounds takes minutes.
	packEvery = 50 * time.Millisecond
	// repackAfter spaces the passes from round 1, which find what could not be packed, or has been put back from a copy.
	repackAfter = time.Hour
	// readBackAfter is how long after it has written a pack a replica goes back, to read that and delete the originals.
	readBackAfter = time.Minute
)

// folderPruner packs old runs and deletes their files, so that an archive in a folder uses up its disk's bytes before its
// inodes, even if nobody prunes it. Every replica does so, as any may be the only one that reaches the archive.
type folderPruner struct {
	leaves, rounds packCursor
	repackAt       time.Duration // zero until this pass has caught up
}

// packCursor is a place in one chain. It knows each folder by its first round.
type packCursor struct {
	next   uint64
	back   uint64        // the first folder whose pack it has written and not read back
	backAt time.Duration // zero if there is none
}

func (w *folderPruner) work(ctx context.Context, v view) (progress, error) {
	if !v.archive.InFolder() {
		return progress{pause: repackAfter}, nil
	}
	if w.repackAt > 0 && v.now >= w.repackAt {
		*w = folderPruner{}
	}
	before := *w
	err := errors.Join(
		v.packNext(ctx, v.archive.LeavesChain(v.Shard), &w.leaves, v.leaves.last),
		v.packNext(ctx, v.archive.RoundsChain(), &w.rounds, v.rounds.last))
	if *w != before {
		return progress{pause: packEvery}, err
	}
	if w.repackAt == 0 {
		w.repackAt = v.now + repackAfter
	}
	return progress{}, nil
}

// packNext packs a folder if it is due. It moves on even if that fails, so that one folder cannot hold up the rest.
func (v view) packNext(ctx context.Context, chain archive.Chain, c *packCursor, written uint64) error {
	if c.backAt > 0 && v.now >= c.backAt {
		c.next, c.backAt = c.back, 0
	}
	folder, end := c.next, archive.NextFolder(c.next)
	if end+packAfter+packTurn*uint64(v.Index) > min(written, v.settled()) {
		return nil
	}
	c.next = end
	packed, err := chain.PruneFolder(ctx, folder, v.spendsFrom(ctx).round)
	if packed && c.backAt == 0 {
		c.back, c.backAt = folder, v.now+readBackAfter
	}
	return err
}

// pruneWatch reads when the operator's prune last finished, for an alert.
type pruneWatch struct{}

func (pruneWatch) work(ctx context.Context, v view) (progress, error) {
	round, err := v.archive.LastPruned(ctx)
	return progress{known: true, round: round, pause: recheckEvery}, err
}
