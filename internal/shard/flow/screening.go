package flow

import (
	"cmp"
	"time"
)

const (
	// Every spend waits for its batch. But signatures are cheaper in batches, and each
	// batch is a log entry, for which every replica and certifier wakes and syncs.

	// GatherFor is the longest that a quiet shard gathers a batch.
	GatherFor = 4 * time.Millisecond
	// GatherSpends is a batch that it then does not add to.
	GatherSpends = 1024
	// A shard is busy after a batch of busyBatch. It then gathers up to MaxBatch,
	// for this share of a round if that is longer, up to longestGather.
	busyBatch       = 32
	gathersPerRound = 80
	longestGather   = 4 * GatherFor
	// MaxBatch bounds a batch.
	MaxBatch = 2 * GatherSpends
	// MaxScreeners bounds the jobs that screen at once.
	MaxScreeners = 8

	// Batches shrink, down to minBatch, so that a job takes about jobTime at most.
	// Jobs that share too few cores would otherwise hold seconds of work between them.
	minBatch = 64
	jobTime  = 100 * time.Millisecond
	// MaxArrivals bounds the spends being screened. A new leader gets two or
	// three rounds' worth at once, as the gateways send again what is pending.
	MaxArrivals = 400_000
	// ScreeningLimit is the longest that a spend waits to be screened. It is then
	// refused, well before its gateway would give up on the answer and send it again.
	ScreeningLimit = 800 * time.Millisecond
)

// Screening paces the checking of signatures.
type Screening struct {
	batch int // the most that a job takes; 0 until one has ended
	last  int // what the latest job to end took
}

// Gather returns how many spends are worth a job at once, and how long fewer wait for others.
func (s *Screening) Gather(round time.Duration) (enough int, wait time.Duration) {
	if s.last < busyBatch {
		return GatherSpends, GatherFor
	}
	return MaxBatch, min(max(round/gathersPerRound, GatherFor), longestGather)
}

// Batch returns the most that the next job should take.
func (s *Screening) Batch() int { return cmp.Or(s.batch, GatherSpends) }

// NoteJob sizes the next batches. A job that was in time cannot shrink them.
func (s *Screening) NoteJob(spends int, took time.Duration) {
	s.last = spends
	fits := int(time.Duration(spends) * jobTime / max(took, time.Microsecond))
	if took <= jobTime {
		fits = max(fits, s.Batch())
	}
	s.batch = min(max(fits, minBatch), 2*s.Batch(), MaxBatch)
}
