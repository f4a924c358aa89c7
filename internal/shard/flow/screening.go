package flow

import (
	"cmp"
	"time"
)

const (
	// GatherSpends is a batch, until jobs have shown how long they take.
	GatherSpends = 1024
	// MaxBatch bounds a batch. That many are screened without waiting for a beat.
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
}

// Batch returns the most that the next job should take.
func (s *Screening) Batch() int { return cmp.Or(s.batch, GatherSpends) }

// NoteJob sizes the next batches. A job that was in time cannot shrink them.
func (s *Screening) NoteJob(spends int, took time.Duration) {
	fits := int(time.Duration(spends) * jobTime / max(took, time.Microsecond))
	if took <= jobTime {
		fits = max(fits, s.Batch())
	}
	s.batch = min(max(fits, minBatch), 2*s.Batch(), MaxBatch)
}
