package lostdata

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
)

const (
	stagingDir = "staged"
	// stagingTries bounds the steps that are repeated because a replica, old or new, wrote the archive meanwhile.
	stagingTries = 5
)

// staged runs a step for which Archive shows the step's own writes, and makes them only if it succeeds.
func (r *Search) staged(ctx context.Context, step func() error) (err error) {
	if r.Archive == nil {
		return step()
	}
	for range stagingTries {
		if err = r.stageOnce(ctx, step); !errors.Is(err, archive.ErrOvertaken) {
			break
		}
	}
	return err
}

func (r *Search) stageOnce(ctx context.Context, step func() error) (err error) {
	scratch, err := r.scratch(stagingDir)
	if err != nil {
		return err
	}
	defer func(a *archive.Archive) {
		r.Archive, err = a, errors.Join(err, sudo.RemoveAll(filepath.Join(r.Dir, stagingDir)))
	}(r.Archive)
	staged := r.Archive.Stage(scratch)
	r.Archive, r.written = staged.Archive, nil
	if err := step(); err != nil {
		return err
	}
	r.Waiting("completing the archive")
	if err := staged.Commit(ctx); err != nil {
		return err
	}
	for _, line := range r.written {
		r.Say(line)
	}
	return nil
}

// scratch returns an empty folder.
func (r *Search) scratch(name string) (disk.FS, error) {
	dir := filepath.Join(r.Dir, name)
	return disk.OS(dir), errors.Join(sudo.RemoveAll(dir), sudo.MkdirAll(dir, 0o700))
}

// archiveTail continues the shard's chain with a tail that is known to be right.
func (r *Search) archiveTail(ctx context.Context, t *tail) error {
	if r.Archive == nil {
		return nil
	}
	end := t.end
	if len(t.missing) > 0 {
		last := t.missing[len(t.missing)-1]
		end = archive.Link{First: end.Last + 1, Last: last, NeedsBase: last}
		if _, err := r.Archive.PutRun(ctx, archive.Run{Link: end, Shard: t.shard, Gap: true}, nil); err != nil {
			return err
		}
		r.written = append(r.written, fmt.Sprintf("shard %d: the leaves of rounds %d to %d were found, but not their signed spends, so the archive has a gap there", t.shard, end.First, last))
	}
	return r.archiveSlices(ctx, t.shard, end, slices.Values(t.slices))
}

// archiveSure continues a shard's chain for as long as three seats agree. After a long outage
// their disks hold more than fits in memory, so it has one round at a time.
func (r *Search) archiveSure(ctx context.Context, shard uint16, latest chain.Round) error {
	if r.Archive == nil {
		return nil
	}
	end, changes, err := r.unarchived(ctx, shard, latest)
	if err != nil {
		return err
	}
	return r.archiveSlices(ctx, shard, end, func(yield func(slice) bool) {
		for _, c := range changes {
			variants := r.fetchSlice(ctx, c)
			if len(variants) == 0 || !variants[0].sure || !yield(slice{c, variants}) {
				return
			}
		}
	})
}

// archiveSlices writes a run for each slice, after the chain's end.
func (r *Search) archiveSlices(ctx context.Context, shard uint16, end archive.Link, all iter.Seq[slice]) error {
	first, spends := end.Last+1, 0
	for s := range all {
		end = archive.Link{First: end.Last + 1, Last: s.Round, NeedsBase: end.NeedsBase}
		v := s.variants[0]
		if _, err := r.Archive.PutRun(ctx, archive.Run{Link: end, Shard: shard, Leaves: v.leaves}, v.spends); err != nil {
			return err
		}
		spends += len(v.spends)
		delete(r.variants, s.Request)
	}
	if spends > 0 {
		r.written = append(r.written, fmt.Sprintf("shard %d: archived the %d spends of rounds %d to %d, which the archive lacked", shard, spends, first, end.Last))
	}
	return nil
}

func (r *Search) mustArchiveRounds(latest chain.Round) bool {
	return r.Archive != nil && (slices.Contains(r.Shards, 0) || r.Roster().NoQuorumWithout(r.Shards, latest.Cut))
}

// archiveRounds does the candidates' work, if shard 0 or a quorum is lost. It reads the rounds up to latest as a new replica
// does, and writes each object that is missing or damaged. Some replica has the rounds up to held.
func (r *Search) archiveRounds(ctx context.Context, held uint64, latest chain.Round) error {
	if !r.mustArchiveRounds(latest) {
		return nil
	}
	end, err := r.Archive.RoundsChain().Tip(ctx)
	from := min(held, end.Last)
	if err != nil || from >= latest.Header.Round {
		return err
	}
	parent, err := r.round(ctx, from)
	if err != nil {
		return err
	}
	reader, mended := r.Archive.RoundsAfter(parent.Block, r.Verifier), uint64(0)
	for number := from + 1; number <= latest.Header.Round; number = parent.Header.Round + 1 {
		round, err := reader.Next(ctx)
		switch {
		case err == nil:
			parent = round
			r.Waiting(fmt.Sprintf("reading rounds: %d of %d", number, latest.Header.Round))
		case mended == number:
			return err
		default:
			if err := r.mendRounds(ctx, parent, latest, err); err != nil {
				return err
			}
			reader, mended = r.Archive.RoundsAfter(parent.Block, r.Verifier), number
		}
	}
	if parent.Header != latest.Header {
		return differentRounds(latest.Header.Round)
	}
	return nil
}

// mendRounds writes the rounds from after parent to the archive's next object, which could not be
// read because of a fault. An object that is whole and says something else may show a fork, and stays.
func (r *Search) mendRounds(ctx context.Context, parent, latest chain.Round, fault error) error {
	target, is := r.Archive, func(kind error) bool { return errors.Is(fault, kind) }
	switch {
	case is(archive.ErrTruncated) || is(archive.ErrDamaged) || is(archive.ErrForeign):
		target = target.Replacing()
	case !is(archive.ErrMissing) && !is(archive.ErrNotYet):
		return fault
	}
	next, err := r.Archive.NextRounds(ctx, parent.Header.Round+1)
	if err != nil {
		return err
	}
	if !is(archive.ErrNotYet) {
		r.written = append(r.written, fmt.Sprintf("mended %v", fault))
	}
	err = r.walkBatches(ctx, parent, latest, func(parent chain.Round, rounds []chain.Round) error {
		lacking := next - 1 - parent.Header.Round
		_, err := target.PutRounds(ctx, parent.Header, rounds[:min(uint64(len(rounds)), lacking)])
		if err == nil && lacking <= uint64(len(rounds)) {
			return errEnough
		}
		return err
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}
