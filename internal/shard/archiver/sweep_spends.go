package archiver

import (
	"context"
	"errors"
	"time"

	"keelstone.example/keelstone/internal/store/archive"
)

// listEvery spaces the listings of a thousand rounds, so that a pass over a year takes nine hours.
const listEvery = time.Second

// spendsSweep looks for runs that have lost their signed spends. Once the logs are trimmed, only an operator with a
// copy can mend that, and no recovery needs them. So it only reports, and the seats go on letting go.
//
// It starts at round 1, unless the operator has said that older spends are deleted.
// It also looks whether the place has room for more files.
type spendsSweep struct {
	from, next  uint64 // of this pass; next is zero between passes
	lost, found string // the first loss of the last pass, and of this one
	passes      passes
	vetted      archive.Vetted
	remindAt    time.Duration
}

func (s *spendsSweep) work(ctx context.Context, v view) (p progress, err error) {
	from, err := s.start(ctx, v)
	if errors.Is(err, archive.ErrDamaged) {
		return progress{known: true, hole: err.Error(), pause: sweepEvery}, nil
	}
	if err != nil {
		return p, err
	}
	if from != s.from { // a loss before it is none any more, and the pass finds any other again
		s.from, s.next, s.lost, s.found = from, 0, "", ""
	}
	if s.next == 0 {
		first, err := v.archive.StartOfRun(ctx, v.Shard, from)
		if err != nil {
			return p, err
		}
		s.next = max(first, v.leaves.birth+1)
		s.vetted.Begin(s.next)
	}
	if p.pause, err = s.step(ctx, v); err != nil {
		return p, err
	}
	if s.next == archive.Newest {
		s.next, s.lost, s.found, p.pause = 0, s.found, "", s.passes.rest(v, s.found != "")
	}
	p.known, p.hole = true, s.lost
	p.fewFiles, err = v.archive.ShortOfFiles(ctx)
	if p.fewFiles && v.now >= s.remindAt {
		s.remindAt = v.now + time.Hour
		v.env.Log.Warn("the archive's file system is running out of inodes; run `keelstone archive prune`, or move the archive")
	}
	return p, err
}

// start returns the first round to look at. While the operator's word cannot be read, the later losses must still be seen.
func (s *spendsSweep) start(ctx context.Context, v view) (uint64, error) {
	word := v.spendsFrom(ctx)
	switch {
	case !archive.Unreachable(word.err):
		return word.round, word.err
	case s.from != 0 && s.from != archive.Newest:
		return s.from, nil
	}
	from, err := v.archive.SpendsAfter(ctx, v.Shard, 0)
	if err == nil {
		v.env.Log.Warn("cannot read from which round signed spends are kept, so a loss of the oldest would not be seen", "error", word.err)
	}
	return from, err
}

// step passes the folders that have not changed, and looks through the next.
func (s *spendsSweep) step(ctx context.Context, v view) (pause time.Duration, err error) {
	if s.next == archive.Newest {
		return 0, nil
	}
	from, atEnd, err := s.vetted.Skip(ctx, v.archive.LeavesChain(v.Shard), s.next, v.leaves.last)
	if s.next = from; atEnd || err != nil {
		return walkEvery, err
	}
	stretch, err := v.archive.StretchFrom(ctx, v.Shard, from)
	var lost []error
	if err == nil && s.found == "" {
		lost, err = v.archive.Vanished(ctx, v.env.Network, stretch, v.round.Header.Round)
		lost = append(lost, stretch.Lost...)
	}
	if err != nil {
		return 0, err
	}
	s.next = stretch.Next
	s.vetted.Passed(s.next, len(lost) == 0 && s.found == "" && s.next <= v.round.Header.Round)
	if len(lost) > 0 {
		s.report(ctx, v, lost[0])
	}
	return listEvery, nil
}

func (s *spendsSweep) report(ctx context.Context, v view, loss error) {
	if word := v.readSpendsFrom(ctx); word.err == nil && word.round != s.from { // the next job starts again from there
		return
	}
	s.found = loss.Error()
	if s.found != s.lost {
		s.lost = s.found
		v.env.Log.Warn("the archive has lost signed spends; if no log has them any more, put them back from a copy, or if you have deleted them, write the first round that is kept to its spends-from.txt", "error", s.lost)
	}
}
