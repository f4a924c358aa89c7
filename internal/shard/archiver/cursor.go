package archiver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"keelstone.example/keelstone/internal/shard/meters"
	"keelstone.example/keelstone/internal/store/archive"
)

// cursor reads one chain back, a run at a time, and writes again what is missing
// or damaged. All the checks of the archive's chains go through it.
//
// It replaces only what cannot be read, and gap markers, and only with the certified
// contents. So a read that fails by chance destroys nothing. A run that is whole but
// says something else is evidence, perhaps of a fork, and is never overwritten.
type cursor struct {
	ofRounds   bool // the chain of rounds, and not the shard's leaves
	withSpends bool // it reads the signed spends too, where the log could mend them
	durable    bool // it counts a run only once that would survive a power cut

	next   uint64       // the first round that has not been read; zero until the cursor is placed
	atRun  bool         // next is known to be where a run must start
	anchor archive.Link // the last run that was read whole
	// needsBase is the last round so far whose leaves the chain lacks for good.
	needsBase uint64
	hole      string // the last that was found, until the cursor reaches the chain's end
}

func (c *cursor) chain(v view) archive.Chain {
	if c.ofRounds {
		return v.archive.RoundsChain()
	}
	return v.archive.LeavesChain(v.Shard)
}

// written returns how far the chain's writer believes it to go.
func (c *cursor) written(v view) written {
	if c.ofRounds {
		return v.rounds
	}
	return v.leaves
}

// through returns the round up to which the chain has been read back, or needs no run.
func (c *cursor) through(v view) uint64 {
	if w := c.written(v); c.next > w.last {
		return w.round
	}
	return c.next - 1
}

// readTo reads the runs that start by a round, until it is done or the job has
// cost enough. visit may be nil.
func (c *cursor) readTo(ctx context.Context, v view, round uint64, visit func(archive.Stored)) (done bool, err error) {
	for c.next <= min(round, c.written(v).last, v.round.Header.Round) {
		if v.cost.spent() {
			return false, nil
		}
		run, err := c.step(ctx, v)
		if err != nil {
			return false, err
		}
		if visit != nil {
			visit(run)
		}
	}
	c.hole = ""
	return true, nil
}

// step passes one run, which it returns, or some rounds that no run can be made for.
func (c *cursor) step(ctx context.Context, v view) (archive.Stored, error) {
	first := c.next
	if !c.atRun {
		link, _, err := c.chain(v).End(ctx, c.next)
		if err != nil {
			return archive.Stored{}, err
		}
		if link.Last >= c.next {
			first = link.First
		}
	}
	run, err := c.read(ctx, v, first)
	if archive.IsHole(err) || err == nil && run.Gap {
		var passed bool
		if passed, err = c.mend(ctx, v, first, run, err); passed || err != nil {
			return run, err
		}
		run, err = c.read(ctx, v, first)
	}
	if err != nil {
		return archive.Stored{}, err
	}
	c.next, c.atRun, c.anchor = run.Last+1, true, run.Link
	return run, nil
}

// read reads a run as a recovery would. If only its spends are bad, it returns it with the error.
func (c *cursor) read(ctx context.Context, v view, first uint64) (archive.Stored, error) {
	if !c.ofRounds && !c.withSpends { // the fresh check
		if run := v.justRead.Swap(nil); run != nil && run.First == first {
			return *run, nil
		}
	}
	if c.durable {
		v.archive = v.archive.Durable()
	}
	run, err := c.chain(v).Read(ctx, first)
	v.cost.addRead(run.Size, run.Packed)
	if err != nil {
		return archive.Stored{}, err
	}
	for _, round := range run.Rounds {
		if round.Header.Round > v.round.Header.Round {
			break // a later pass compares it
		}
		own, err := v.Rounds.Get(round.Header.Round)
		if err != nil {
			return archive.Stored{}, err
		}
		if own.Header != round.Header || round.CheckThin() != nil {
			c.hole = fmt.Sprintf("its round %d is not the one that this replica has", own.Header.Round)
			return archive.Stored{}, errors.New("the archive is left as it is, since " + c.hole)
		}
	}
	if !c.withSpends || len(run.Leaves) == 0 || v.givenUp(ctx, run.Last) {
		return run, nil
	}
	parent, err := v.Rounds.Get(min(run.Leaves[0].Round-1, v.round.Header.Round))
	if err != nil || !v.reaches(parent) {
		return run, err
	}
	spends, err := v.archive.Spends(ctx, run.Run)
	v.cost.add(len(spends))
	if err != nil && v.justGivenUp(ctx, run.Last) {
		return run, nil
	}
	return run, err
}

// mend writes the run that starts at first again. found is what could be read of it,
// and problem is nil if that is a gap marker. If this replica no longer has what
// the run is made from, the cursor passes those rounds.
func (c *cursor) mend(ctx context.Context, v view, first uint64, found archive.Stored, problem error) (passed bool, err error) {
	if err := v.archive.CheckLabel(ctx); err != nil { // it is the wrong place, and no hole
		return false, err
	}
	// If the archive has gone back and been written again in longer runs, no run need start here any more.
	if c.anchor.First > 0 && c.anchor.Last+1 == first && found.Last == 0 {
		if err := confirmRun(ctx, c.chain(v), c.anchor); err != nil {
			return false, err
		}
	}
	last := found.Last
	if last == 0 {
		next, err := c.chain(v).After(ctx, first)
		if err != nil {
			return false, err
		}
		last = next - 1
		if next == archive.Newest {
			last = max(first, c.written(v).last)
		}
	}
	if last > v.round.Header.Round {
		return false, fmt.Errorf("round %d of the archive cannot be mended until this replica has round %d", first, last)
	}
	creating := v
	if found.Last > 0 || !errors.Is(problem, archive.ErrMissing) { // the name is taken
		v.archive = v.archive.Replacing()
	}

	var size int
	if c.ofRounds {
		size, err = v.putRounds(ctx, first, last)
	} else {
		size, err = v.rewriteRun(ctx, first, last)
	}
	if errors.Is(err, errBeyondReach) {
		if found.Gap {
			if last, err = creating.shorten(ctx, found.Link); err != nil {
				return false, err
			}
		}
		return true, c.pass(v, first, last, found)
	}
	if problem != nil {
		c.hole = v.report(problem)
	}
	if errors.Is(err, fs.ErrExist) { // another replica was quicker
		return false, nil
	}
	if err == nil {
		meters.ArchiveBytes.Add(float64(size))
	}
	return false, err
}

// pass moves past those of the rounds first to last that the log no longer has.
// New bases will hold their leaves. What is there is left alone: it may be readable
// later, or be mended by a replica with a longer log or an operator with a copy.
func (c *cursor) pass(v view, first, last uint64, found archive.Stored) error {
	if found.Last == 0 {
		high, err := v.Rounds.Get(last)
		if err == nil {
			high, err = v.Rounds.First(first, high, v.reaches)
		}
		if err != nil {
			return err
		}
		last = high.Header.Round
	}
	if len(found.Leaves) == 0 {
		c.needsBase = max(c.needsBase, last)
	}
	if !found.Gap {
		meters.ArchiveHoles.Inc()
		v.env.Log.Warn("the archive has lost rounds that this replica's log no longer has", "from", first, "to", last)
	}
	c.next, c.atRun = last+1, true
	return nil
}

// report logs and counts a hole, and returns it in words.
func (v view) report(hole error) string {
	meters.ArchiveHoles.Inc()
	v.env.Log.Warn("the archive has a hole; mending it", "error", hole)
	return hole.Error()
}
