package changes

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/store/archive"
)

const (
	// oldPlacePatience bounds the opening of the place that is left, which may be left because it hangs.
	oldPlacePatience = 10 * time.Second
	// maxCopyLag is how far a copy may be behind when replicas take it over. Their logs have a minute.
	maxCopyLag = 10 * time.Second
)

var errCopyBehind = errors.New("the copy of the archive has fallen behind again")

// archiveCopy is a copy of the archive that is about to take its place. Replicas can make rounds and bases
// again, but the signed spends that came while it was being copied may be only in the original.
type archiveCopy struct {
	*operator.Operator
	target   *archive.Archive
	original *archive.Archive  // nil if nothing is to be carried over
	next     map[uint16]uint64 // the round to go on from, by shard; nil until it has looked for the original
	lastPass time.Duration
}

// prepare is called before the roster changes. After errCopyBehind it must be called again, with a later round.
func (c *archiveCopy) prepare(ctx context.Context, round uint64) error {
	began := time.Now()
	if err := c.findOriginal(ctx); err != nil {
		return err
	}
	if err := c.catchUp(ctx, round); err != nil {
		return fmt.Errorf("%w; to go on without them, first run `keelstone archive stop`", err)
	}
	return c.judgePass(time.Since(began))
}

// judgePass takes how long it took to catch up, which is how far the copy has fallen behind again.
func (c *archiveCopy) judgePass(took time.Duration) error {
	gains := c.lastPass == 0 || took < c.lastPass
	switch c.lastPass = took; {
	case took <= maxCopyLag:
		return nil
	case gains:
		return errCopyBehind
	}
	return errors.New("the old archive grows faster than this machine can copy it, so it stays in use: run this again nearer to both places")
}

func (c *archiveCopy) findOriginal(ctx context.Context) error {
	if c.next != nil || c.target == nil || c.Roster.Archive == "" {
		return nil
	}
	c.next = map[uint16]uint64{}
	end, err := c.target.RoundsChain().Tip(ctx)
	if err != nil {
		return err
	}
	if end.Last == 0 {
		c.Say("the new place is no copy, so the signed spends that have left the logs stay only in " + c.Roster.Archive)
		return nil
	}
	if c.original, err = c.openOld(ctx, c.Roster.Archive); err != nil {
		c.Say(fmt.Sprintf("the new place gets only those later signed spends that the logs still have: %v", err))
	}
	return ctx.Err()
}

// openOld waits out a server that restarts, or a share that is being mounted again.
func (c *archiveCopy) openOld(ctx context.Context, place string) (*archive.Archive, error) {
	ctx, cancel := context.WithTimeout(ctx, oldPlacePatience)
	defer cancel()
	for {
		a, err := c.OpenArchive(ctx, place)
		if !archive.Unreachable(err) && !errors.Is(err, archive.ErrMissing) {
			return a, err
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(operator.PollEvery):
		}
	}
}

func (c *archiveCopy) catchUp(ctx context.Context, round uint64) error {
	if c.original == nil {
		return nil
	}
	var mu sync.Mutex
	copies, ctx := errgroup.WithContext(ctx)
	from := maps.Clone(c.next)
	for _, shard := range c.Roster.Shards() {
		copies.Go(func() error {
			return c.target.CarryOver(ctx, c.original.Patient(), shard, from[shard], round, func(last uint64) {
				mu.Lock()
				defer mu.Unlock()
				c.next[shard] = last + 1
				c.Waiting(fmt.Sprintf("copying the newer signed spends of shard %d: round %d of %d", shard, last, round))
			})
		})
	}
	if err := copies.Wait(); err != nil {
		return fmt.Errorf("cannot copy the old archive's newer signed spends: %w", err)
	}
	return nil
}

// fillGaps is for a shard that wrote to a former place after the last pass, and whose replicas could not copy that themselves.
// A gap that is left is no error, as the move itself is done: `status` reports it.
func (c *archiveCopy) fillGaps(ctx context.Context) error {
	formers, err := c.FormerArchives()
	if err != nil || c.target == nil {
		return err
	}
	for _, former := range formers {
		gaps, err := c.lostGaps(ctx)
		if err != nil || len(gaps) == 0 {
			return err
		}
		if err := c.fillFrom(ctx, former.Place, gaps); err != nil {
			c.Say(fmt.Sprintf("cannot fill the archive's gaps from %s: %v", former.Place, err))
		}
	}
	gaps, err := c.lostGaps(ctx)
	for _, gap := range gaps {
		err = errors.Join(err, c.target.CloseIdleGap(ctx, c.Network, gap))
	}
	if err != nil {
		return err
	}
	gaps, err = c.lostGaps(ctx)
	for _, gap := range gaps {
		c.Say(fmt.Sprintf("the archive still lacks the signed spends of shard %d in rounds %d to %d", gap.Shard, gap.First, gap.Last))
	}
	return err
}

func (c *archiveCopy) lostGaps(ctx context.Context) (all []archive.Run, err error) {
	from, _ := c.target.SpendsFrom(ctx) // or else round 1
	for _, shard := range c.Roster.Shards() {
		gaps, err := c.target.LostGaps(ctx, shard, from)
		if err != nil {
			return nil, fmt.Errorf("cannot look for gaps in the archive: %w", err)
		}
		all = append(all, gaps...)
	}
	return all, nil
}

func (c *archiveCopy) fillFrom(ctx context.Context, place string, gaps []archive.Run) error {
	former, err := c.openOld(ctx, place)
	if err != nil {
		return err
	}
	for _, gap := range gaps {
		err = errors.Join(err, c.target.FillGap(ctx, former.Patient(), gap.Shard, gap.First, func(run archive.Link) {
			c.Waiting(fmt.Sprintf("filling a gap of shard %d: round %d of %d", gap.Shard, run.Last, gap.Last))
		}))
	}
	return err
}
