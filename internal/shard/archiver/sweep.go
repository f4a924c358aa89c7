package archiver

import "time"

const (
	// sweepRate is the bytes a second at which a sweep reads an archive that it
	// knows to be whole. Until it does know, it reads at baseRate.
	sweepRate = 4 << 20
	// sweepEvery is the least time between the end of a pass and the next one.
	sweepEvery = 30 * time.Second
	// walkEvery spaces a sweep's steps over a million rounds that have not changed, so that a year takes five minutes.
	walkEvery = 10 * time.Second
	// objectCost is the least that a call to the bucket counts as, and jobCost ends a job.
	objectCost, jobCost = 64 << 10, 4 << 20
	packedCost          = 1280 // the least that one of a pack's runs counts as
)

// cost is how much a job has read or written, in bytes.
type cost int

func (c *cost) add(size int) { *c += cost(max(size, objectCost)) }

// addRead is add for an object that may have come with many others, in a pack.
func (c *cost) addRead(size int, packed bool) {
	if packed {
		*c += cost(max(size, packedCost))
	} else {
		c.add(size)
	}
}

func (c *cost) spent() bool { return *c >= jobCost }

// at returns how long it takes at some bytes a second. In whole nanoseconds, a base of 10 GB would overflow.
func (c cost) at(rate int) time.Duration {
	return time.Duration(float64(c) / float64(rate) * float64(time.Second))
}

// sweep is the state that is common to going over and over a part of the archive.
type sweep struct {
	whole     bool   // a pass has ended since the last hole
	hole      string // the last that this pass found
	restUntil time.Duration
	passes    passes
}

func (s *sweep) found(hole string) {
	if hole != "" {
		s.whole, s.hole = false, hole
	}
}

func (s *sweep) endPass(v view) {
	s.whole, s.hole, s.restUntil = true, "", v.now+s.passes.rest(v, false)
}

// progress paces the sweep. Where there was one hole there may be more, so it then hurries.
func (s *sweep) progress(v view) progress {
	rate := baseRate
	if s.whole {
		rate = sweepRate
	}
	return progress{known: true, whole: s.whole, hole: s.hole, pause: v.cost.at(rate)}
}
