package archiver

import (
	"context"
	"time"

	"keelstone.example/keelstone/internal/store/archive"
)

// roundsSweep checks that the archive has every round, from the first. It skims
// the listings, which shows a missing object within an hour even after years. In
// turn with that it reads the objects, which takes days.
type roundsSweep struct {
	sweep
	skim, deep    cursor
	vetted        archive.Vetted
	deepPasses    passes
	deepRestUntil time.Duration
}

func (s *roundsSweep) work(ctx context.Context, v view) (p progress, err error) {
	if !s.whole || v.now >= s.restUntil {
		err = s.skimSome(ctx, v)
	}
	if err == nil && v.rounds.last > 0 && v.now >= s.deepRestUntil {
		skimmed := *v.cost
		*v.cost = 0 // each has a job's worth
		err = s.readSome(ctx, v)
		*v.cost += skimmed
	}
	return s.progress(v), err
}

func (s *roundsSweep) skimSome(ctx context.Context, v view) error {
	c, end := &s.skim, min(v.rounds.last, v.round.Header.Round)
	if c.next == 0 {
		*c = cursor{ofRounds: true, next: 1, atRun: true}
		s.vetted.Begin(1)
	}
	for c.next <= end {
		if v.cost.spent() {
			return nil
		}
		next, atEnd, err := s.vetted.Skip(ctx, c.chain(v), c.next, end)
		if next > c.next {
			*c = cursor{ofRounds: true, next: next}
		}
		if atEnd || err != nil {
			s.restUntil = v.now + walkEvery
			return err
		}
		v.cost.add(0)
		var run archive.Stored
		if c.next, err = c.chain(v).Skim(ctx, c.next, end); err == nil {
			run, err = c.step(ctx, v)
		}
		if run.Packed {
			v.cost.add(0) // its index
		}
		s.found(c.hole)
		if s.vetted.Passed(c.next, err == nil && c.hole == ""); err != nil {
			return err
		}
	}
	*c = cursor{}
	s.endPass(v)
	return nil
}

func (s *roundsSweep) readSome(ctx context.Context, v view) error {
	c := &s.deep
	if c.next == 0 { // from anywhere, or a replica that is restarted daily would never read the later years
		*c = cursor{ofRounds: true, next: 1 + uint64(v.round.Header.Time+int64(v.now))%v.rounds.last}
	}
	done, err := c.readTo(ctx, v, v.round.Header.Round, func(archive.Stored) { s.found(c.hole) })
	s.found(c.hole)
	c.hole = ""
	if done {
		c.next, c.atRun, s.deepRestUntil = 1, true, v.now+s.deepPasses.rest(v, false)
	}
	return err
}
