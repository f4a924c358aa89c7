package archive

import (
	"context"
	"fmt"

	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/proof"
)

// Run is what one shard added in consecutive rounds.
type Run struct {
	Link
	Shard uint16
	// Gap says that the rounds' leaves are not here, since no replica's log had their spends.
	Gap    bool
	Leaves []proof.Leaf // by round, then by ID
}

// Name returns the name of the run's leaves.
func (r Run) Name() string { return leavesOf(r.Shard).name(r.First) }

// SpendsName returns the name of the run's spends.
func (r Run) SpendsName() string { return spendsName(r.Shard, r.First, r.Last) }

// upTo leaves out the rounds after one.
func (r Run) upTo(limit uint64) Run {
	r.Last, r.NeedsBase = min(r.Last, limit), min(r.NeedsBase, limit)
	for len(r.Leaves) > 0 && r.Leaves[len(r.Leaves)-1].Round > r.Last {
		r.Leaves = r.Leaves[:len(r.Leaves)-1]
	}
	return r
}

// PutRun stores a run, with one signed spend for each leaf. If the chain already
// has a run from there, the error matches fs.ErrExist.
func (a *Archive) PutRun(ctx context.Context, r Run, spends []spendbatch.Spend) (size int, err error) {
	h := header{Kind: kindSpends, Owner: r.Shard, First: r.First, Last: r.Last}
	if len(spends) > 0 {
		if err := a.putTally(ctx, r); err != nil {
			return 0, err
		}
		for _, spend := range spends {
			size += len(spend)
		}
		object := newObject(size)
		for _, spend := range spends {
			object = append(object, spend...)
		}
		if err := a.putFixed(ctx, r.SpendsName(), h, object); err != nil {
			return 0, err
		}
	}
	h.Kind, h.Extra = kindLeaves, r.NeedsBase
	if r.Gap {
		h.Kind = kindGap
	}
	object := leavesObject(r.Leaves)
	return size + len(object), a.put(ctx, r.Name(), h, object)
}

// Runs yields a shard's runs in order. They are intact, but only a tree can tell
// whether they are true. It is not safe for concurrent use.
type Runs struct{ walker *walker }

// RunsFrom starts at the run that holds a round.
func (a *Archive) RunsFrom(shard uint16, round uint64) Runs {
	return Runs{a.LeavesChain(shard).walk(round)}
}

// Next returns the next run. At the end the error matches ErrNotYet. A shard
// that adds no leaves writes seldom, so its chain may end well before the rounds' does.
func (r Runs) Next(ctx context.Context) (Run, error) {
	o, err := r.walker.read(ctx)
	if err != nil {
		return Run{}, err
	}
	return parseRun(o)
}

func parseRun(o object) (run Run, err error) {
	run = Run{Link: Link{o.First, o.Last, o.Extra}, Shard: o.Owner, Gap: o.Kind == kindGap}
	run.Leaves, err = appendLeaves(nil, o.body)
	for i, leaf := range run.Leaves {
		ordered := i == 0 || proof.ChainOrder(run.Leaves[i-1], leaf) < 0
		if !ordered || leaf.Round < run.First || leaf.Round > run.Last {
			return Run{}, o.blame(fmt.Errorf("%w: the leaf of state %s is out of place", ErrDamaged, leaf.ID))
		}
	}
	return run, o.blame(err)
}

// Spends returns the signed spends of a run, one for each leaf. It checks no signature.
func (a *Archive) Spends(ctx context.Context, r Run) (spendbatch.Batch, error) {
	if len(r.Leaves) == 0 {
		return nil, nil
	}
	o, err := a.get(ctx, address{r.SpendsName(), kindSpends, r.Shard, r.First})
	if err != nil {
		return nil, err
	}
	count, whole := spendbatch.Batch(o.body).Count()
	if !whole || count != len(r.Leaves) {
		return nil, o.blame(fmt.Errorf("it has %d whole spends for the %d leaves of %s", count, len(r.Leaves), r.Name()))
	}
	return o.body, nil
}
