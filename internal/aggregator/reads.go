package aggregator

import (
	"errors"

	"keelstone.example/keelstone/internal/tree"
)

// priority orders the reads of buckets: spends first, then lookups of old leaves.
type priority int

const (
	urgent priority = iota
	patient
	priorities
)

const (
	maxQueuedReads = 16384 // of each priority
	readsPerJob    = 8
)

// maxReaders bounds the jobs that wait on the disk at once.
var maxReaders = [priorities]int{urgent: 24, patient: 16}

// read is work that needs a bucket from the disk.
type read struct {
	work func(view, *replies) error // runs in a job
	done func(error)                // may be nil
}

// read queues work, and reports false if the queue is full.
func (r *Replica) read(p priority, work func(view, *replies) error, done func(error)) bool {
	q := &r.ledger.prover
	if len(q.reads[p]) >= maxQueuedReads {
		return false
	}
	if len(q.reads[p]) == 0 { // later on the loop, so that a batch's reads share jobs
		r.after(0, func() { r.startReaders(p) })
	}
	q.reads[p] = append(q.reads[p], read{work, done})
	return true
}

func (r *Replica) startReaders(p priority) {
	l := r.ledger
	q := &l.prover
	for len(q.reads[p]) > 0 && q.readers[p] < maxReaders[p] && l.loaded() {
		n := min(len(q.reads[p]), readsPerJob)
		batch, errs, v := q.reads[p][:n:n], make([]error, n), l.view()
		q.reads[p] = q.reads[p][n:]
		q.readers[p]++
		l.run(func() error {
			out := r.replies()
			for i, read := range batch {
				errs[i] = read.work(v, out)
			}
			out.send()
			return nil
		}, func(error) {
			q.readers[p]--
			for i, read := range batch {
				if err := errs[i]; err != nil && !errors.Is(err, tree.ErrStale) && !errors.Is(err, tree.ErrOutOfRange) {
					r.recoverFrom(err)
				}
				if read.done != nil {
					read.done(errs[i])
				}
			}
			r.startReaders(p)
		})
	}
}
