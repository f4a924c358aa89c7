package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/proof"
)

// A gap marker lets a chain go on past rounds whose signed spends no log has. It does not say why. So any gap
// counts as a loss, unless it is of rounds from before the archive was begun.

// InUseBy reports whether the archive has a shard's signed spends from before a gap, or has had a base from before its end.
func (a *Archive) InUseBy(ctx context.Context, shard uint16, gap Link) (bool, error) {
	if has, err := a.hasSpendsBefore(ctx, shard, gap.First); has || err != nil {
		return has, err
	}
	stored, _, err := a.storedRound(ctx, gap.Last)
	span, born := stored.Cut.Of(shard)
	if Unreachable(err) && !IsHole(err) {
		return false, err
	}
	if err != nil || !born { // the rounds are still being written, and their own checks report any that is lost
		return false, nil
	}
	return a.basedBy(ctx, span.First, gap.Last-1)
}

// hasSpendsBefore opens no pack of earlier folders, which may be in cold storage.
func (a *Archive) hasSpendsBefore(ctx context.Context, shard uint16, round uint64) (has bool, err error) {
	s := spendsOf(shard)
	err = a.folders(ctx, s, 0, round, func(folders []listed) error {
		for i := 0; i < len(folders) && !has; i++ {
			folder := folders[i].round
			names, packSize, err := a.listLoose(ctx, s, folder, 0)
			switch {
			case packSize > 0 && folderAfter(folder) <= round:
				has = true
			case packSize > 0:
				names, err = a.siblings(ctx, s, folder, 0)
			}
			if err != nil {
				return err
			}
			has = has || len(names) > 0 && names[0].round < round
		}
		return nil
	})
	return has, err
}

// LostGaps follows a shard's chain back from its end to a round, and returns the gaps that are losses, the oldest first.
// Each run names the last gap before it, unless it has been mended. So only Vanished is sure to find them all.
func (a *Archive) LostGaps(ctx context.Context, shard uint16, from uint64) (gaps []Run, err error) {
	for round := uint64(Newest); round >= max(1, from); {
		link, damaged, err := a.LeavesChain(shard).End(ctx, round)
		if err != nil {
			return nil, err
		}
		if link.Last < max(1, from) {
			break
		}
		if link.NeedsBase >= link.First {
			found, err := a.lostGapsAmong(ctx, shard, []uint64{link.First})
			if err != nil {
				return nil, err
			}
			gaps = append(gaps, found...)
		}
		if round = link.First - 1; !damaged {
			round = min(round, link.NeedsBase)
		}
	}
	slices.Reverse(gaps)
	return gaps, nil
}

// lostGapsAmong takes the first rounds of some runs.
func (a *Archive) lostGapsAmong(ctx context.Context, shard uint16, runs []uint64) (gaps []Run, err error) {
	for _, first := range runs {
		gap, lost, err := a.gapAt(ctx, shard, first)
		if lost {
			lost, err = a.InUseBy(ctx, shard, gap.Link)
		}
		if err != nil {
			return nil, err
		}
		if lost {
			gaps = append(gaps, gap)
		}
	}
	return gaps, nil
}

// gapAt reports whether a gap marker starts at a round.
func (a *Archive) gapAt(ctx context.Context, shard uint16, first uint64) (gap Run, is bool, err error) {
	o, err := a.getStart(ctx, a.LeavesChain(shard).address(first), headerSize)
	if IsHole(err) {
		return Run{}, false, nil
	}
	return Run{Link: Link{o.First, o.Last, o.Extra}, Shard: shard, Gap: true}, err == nil && o.Kind == kindGap, err
}

// ShortenGap ends a gap at a round, once runs hold its later ones. It leaves alone what another writer has made of it meanwhile.
func (a *Archive) ShortenGap(ctx context.Context, shard uint16, first, last uint64) error {
	gap, is, err := a.gapAt(ctx, shard, first)
	if !is || gap.Last <= last {
		return err
	}
	return a.Replacing().markGap(ctx, shard, first, last)
}

// markGap writes nothing if there are no such rounds.
func (a *Archive) markGap(ctx context.Context, shard uint16, first, last uint64) error {
	if first > last {
		return nil
	}
	_, err := a.PutRun(ctx, Run{Link: Link{first, last, last}, Shard: shard, Gap: true}, nil)
	return err
}

// Loss describes a gap.
func (r Run) Loss() error {
	const what = "it marks a gap in rounds %d to %d, which stops new mirrors. After a move, run `keelstone archive set` again; " +
		"to give their spends up, write %d to %s" // short enough for a replica's report
	return &ObjectError{r.Name(), fmt.Errorf(what, r.First, r.Last, r.Last+1, spendsFromName)}
}

// HeaderBy returns the header of a round, unverified, or that of the last if the rounds end before it. With no rounds, it is zero.
func (a *Archive) HeaderBy(ctx context.Context, number uint64) (proof.Header, error) {
	link, err := a.RoundsChain().Find(ctx, number)
	if link.Last == 0 {
		return proof.Header{}, err
	}
	number = min(number, link.Last)
	round, _, err := a.readUpTo(ctx, number, number)
	return round.Header, err
}

// ErrOtherHistory is about a place that was left, which may have been because the network dropped its last rounds.
var ErrOtherHistory = errors.New("its rounds are not the network's")

// checkSameHistory requires that another archive's rounds are among this one's, up to a round.
func (a *Archive) checkSameHistory(ctx context.Context, other *Archive, round uint64) error {
	theirs, err := other.HeaderBy(ctx, round)
	if err != nil {
		return err
	}
	own, err := a.HeaderBy(ctx, theirs.Round)
	switch {
	case err != nil || own == theirs:
		return err
	case own.Round < theirs.Round:
		return fmt.Errorf("the archive does not have round %d yet, to compare with", theirs.Round)
	}
	return ErrOtherHistory
}

// FillGap replaces as much of a gap as another archive has, with signed spends. The chain is whole after each write.
// filled is told the rounds of each run.
func (a *Archive) FillGap(ctx context.Context, original *Archive, shard uint16, first uint64, filled func(Link)) error {
	gap, is, err := a.gapAt(ctx, shard, first)
	if !is {
		return err
	}
	if err := a.checkSameHistory(ctx, original, gap.Last); err != nil {
		return err
	}
	needsBase, err := a.needsBaseBefore(ctx, gap)
	if err != nil {
		return err
	}
	for {
		run, spends, err := original.firstSignedRun(ctx, shard, gap.Link)
		if run.Last == 0 {
			return err
		}
		if run.First > gap.First {
			needsBase = run.First - 1
		}
		run.NeedsBase = needsBase
		if err := a.putInGap(ctx, gap, run, spends); err != nil {
			return err
		}
		if filled(run.Link); run.Last == gap.Last {
			return nil
		}
		if gap, is, err = a.gapAt(ctx, shard, run.Last+1); !is {
			return err
		}
	}
}

// CloseIdleGap replaces a gap if its shard added nothing there. No former place need have a run for such rounds.
func (a *Archive) CloseIdleGap(ctx context.Context, network *proof.Network, gap Run) error {
	if found, err := a.gainIn(ctx, network, gap.Shard, gap.First, gap.Last); found != gainedNone || err != nil {
		return err
	}
	needsBase, err := a.needsBaseBefore(ctx, gap)
	if err != nil {
		return err
	}
	return a.putInGap(ctx, gap, Run{Link: Link{gap.First, gap.Last, needsBase}, Shard: gap.Shard}, nil)
}

func (a *Archive) needsBaseBefore(ctx context.Context, gap Run) (uint64, error) {
	before, _, err := a.LeavesChain(gap.Shard).End(ctx, gap.First-1)
	if before.First == 0 {
		return gap.First - 1, err // the shard's birth
	}
	return before.NeedsBase, err
}

// putInGap leaves markers on either side of the run. The gap's own name is written last.
func (a *Archive) putInGap(ctx context.Context, gap, run Run, spends []spendbatch.Spend) error {
	if err := a.markGap(ctx, gap.Shard, run.Last+1, gap.Last); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if _, err := a.Replacing().PutRun(ctx, run, spends); err != nil {
		return err
	}
	return a.Replacing().markGap(ctx, gap.Shard, gap.First, run.First-1)
}

// firstSignedRun returns the first run among some rounds that has its signed spends, cut down to those rounds, or else the zero Run.
func (a *Archive) firstSignedRun(ctx context.Context, shard uint16, among Link) (Run, []spendbatch.Spend, error) {
	for next := among.First; next <= among.Last; {
		run, spends, err := a.SignedRun(ctx, shard, next, among.Last)
		if run.Last > 0 || err != nil {
			return run, spends, err
		}
		if next, err = a.above(ctx, leavesOf(shard), next); err != nil {
			return Run{}, nil, err
		}
	}
	return Run{}, nil, nil
}

// SignedRun returns the run that holds a round, from there up to a limit. It returns the zero Run unless that and its signed spends are whole.
func (a *Archive) SignedRun(ctx context.Context, shard uint16, round, limit uint64) (Run, []spendbatch.Spend, error) {
	run, spends, err := a.restOfRun(ctx, shard, round)
	if IsHole(err) {
		err = nil
	}
	if err != nil || run.Last < round || run.Gap || len(spends) != len(run.Leaves) {
		return Run{}, nil, err
	}
	run = run.upTo(limit)
	return run, spends[:len(run.Leaves)], nil
}
