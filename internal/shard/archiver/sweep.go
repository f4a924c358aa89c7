package archiver

import "time"

const (
	// sweepRate is the bytes a second at which a sweep reads an archive that it
	// knows to be whole. Until it does know, it reads at baseRate.
	sweepRate = 4 << 20
	// sweepEvery is the least time between the end of a pass and the next one.
	sweepEvery = 30 * time.Second
	// objectCost is the least that a call to the bucket counts as, and jobCost ends a job.
	objectCost, jobCost = 64 << 10, 4 << 20
)

// cost is how much a job has read or written, in bytes.
type cost int

func (c *cost) add(size int) { *c += cost(max(size, objectCost)) }
func (c *cost) spent() bool  { return *c >= jobCost }

// sweep is the state that is common to going over and over a part of the archive.
type sweep struct {
	whole     bool   // a pass has ended since the last hole
	hole      string // the last that this pass found
	restUntil time.Duration
}

func (s *sweep) found(hole string) {
	if hole != "" {
		s.whole, s.hole = false, hole
	}
}

func (s *sweep) endPass(v view) { *s = sweep{whole: true, restUntil: v.now + sweepEvery} }

// progress paces the sweep. Where there was one hole there may be more, so it then hurries.
func (s *sweep) progress(v view) progress {
	rate := time.Duration(baseRate)
	if s.whole {
		rate = sweepRate
	}
	return progress{known: true, whole: s.whole, hole: s.hole, pause: time.Duration(*v.cost) * time.Second / rate}
}
