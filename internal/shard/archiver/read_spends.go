package archiver

import (
	"context"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/proof"
)

// maxSpoilt bounds the damaged objects that are remembered. A later pass finds any others.
const maxSpoilt = 1000

// spendsRead reads the signed spends of all runs, over and over, for wrong bytes.
// Like spendsSweep, which finds those that are missing far sooner, it only reports.
type spendsRead struct {
	runs   []uint64 // listed, and not yet read
	next   uint64   // where the next listing starts; zero before the first
	spoilt []spoilt
	passes passes
}

type spoilt struct {
	run     uint64
	problem string
}

func (s *spendsRead) work(ctx context.Context, v view) (p progress, err error) {
	word := v.readSpendsFrom(ctx)
	if archive.Unreachable(word.err) {
		return p, word.err
	}
	from, err := v.archive.StartOfRun(ctx, v.Shard, word.round)
	if err != nil {
		return p, err
	}
	s.runs = slices.DeleteFunc(s.runs, func(run uint64) bool { return run < from })
	s.spoilt = slices.DeleteFunc(s.spoilt, func(o spoilt) bool { return o.run < from })
	if err := s.review(ctx, v); err != nil {
		return p, err
	}
	*v.cost, p.pause = 0, v.cost.at(sweepRate) // each has a job's worth
	if len(s.runs) == 0 {
		if err := s.list(ctx, v, from); err != nil {
			return p, err
		}
		p.pause += listEvery
	}
	read, err := s.readSome(ctx, v)
	if err != nil {
		return p, err
	}
	// It must read faster than a busy shard writes, or it would never come back to the oldest.
	writing := time.Duration(max(read, 1)) * v.env.Network.RoundLength
	p.known, p.pause = true, p.pause+min(v.cost.at(sweepRate), writing*2/3)
	if len(s.runs) == 0 && s.next == archive.Newest {
		s.next, p.pause = from, p.pause+s.passes.rest(v, len(s.spoilt) > 0)
	}
	if len(s.spoilt) > 0 {
		p.hole = s.spoilt[0].problem
	}
	return p, nil
}

// review forgets the damaged objects that have been put back, up to the first that has not.
func (s *spendsRead) review(ctx context.Context, v view) error {
	for len(s.spoilt) > 0 && !v.cost.spent() {
		if problem, err := readSpends(ctx, v, s.spoilt[0].run); problem != "" || err != nil {
			return err
		}
		s.spoilt = s.spoilt[1:]
	}
	return nil
}

// list finds the runs of the next folder.
func (s *spendsRead) list(ctx context.Context, v view, from uint64) error {
	if s.next == 0 { // from anywhere, or a replica that is restarted daily would never read the later years
		s.next = 1 + uint64(v.round.Header.Time+int64(v.now))%(v.round.Header.Round+1)
	}
	from = max(s.next, from)
	runs, err := v.archive.RunsInFolder(ctx, v.Shard, from)
	next := archive.NextFolder(from)
	switch {
	case next > v.round.Header.Round:
		next = archive.Newest
	case len(runs) == 0 && err == nil: // the shard may have been idle for years
		next, err = v.archive.SpendsAfter(ctx, v.Shard, next-1)
	}
	if err == nil {
		s.runs, s.next = runs, next
	}
	return err
}

func (s *spendsRead) readSome(ctx context.Context, v view) (runs int, err error) {
	for ; len(s.runs) > 0 && !v.cost.spent(); runs++ {
		run := s.runs[0]
		s.runs = s.runs[1:] // even if it cannot be read, or one such object would hide all the later ones
		problem, err := readSpends(ctx, v, run)
		if err != nil {
			return runs, err
		}
		known := slices.ContainsFunc(s.spoilt, func(o spoilt) bool { return o.run == run })
		if problem != "" && !known && len(s.spoilt) < maxSpoilt {
			s.spoilt = append(s.spoilt, spoilt{run, problem})
			v.env.Log.Warn("the archive has missing or wrong bytes in signed spends; if no log has them any more, put them back from a copy", "error", problem)
		}
	}
	return runs, nil
}

// readSpends says what is wrong with a run's signed spends. They may be missing though a listing shows some: those of a writer that lost its race.
func readSpends(ctx context.Context, v view, run uint64) (problem string, err error) {
	size, err := v.archive.CheckSpends(ctx, v.Shard, run)
	v.cost.add(0) // the run's header
	v.cost.add(size)
	if size < fewLeaves*proof.SpendSize { // it has gathered rounds, and may take as long as their own runs would
		*v.cost += cost(v.stride()-1) * 2 * objectCost
	}
	if archive.IsHole(err) {
		v.cost.add(jobCost) // its size is not known
		return err.Error(), nil
	}
	return "", err
}
