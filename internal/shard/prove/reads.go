package prove

import (
	"cmp"
	"errors"
	"time"

	"keelstone.example/keelstone/internal/shard/answer"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// purpose is what a bucket is read for. Each has its own queue and its own jobs, so no
// number of lookups or replays can hold up the reads of a round.
type purpose int

const (
	forRounds  purpose = iota // buckets that logged spends will split or clash with
	forSpends                 // of states that may be spent already, and of proofs that are owed
	forLookups                // of old states
	purposes
)

const (
	maxQueuedReads = 16384
	readsPerJob    = 64

	minWindow, maxWindow = 16, 8 * readsPerJob
)

// A queue has a window of buckets being read, which widens while its jobs are quick and
// narrows when they take longer than this. So lookups get all of the disk that is spare,
// and are first to give way: they keep its queue too short for the others to narrow, or
// for the log's writes to wait long. That holds between replicas that share a disk, too.
var slowJob = [purposes]time.Duration{forRounds: time.Second, forSpends: 80 * time.Millisecond, forLookups: 20 * time.Millisecond}

// read is work that needs a state's bucket from the disk.
type read struct {
	id   proof.Hash
	work Work        // nil if the bucket is only to be cached
	done func(error) // may be nil
}

// Work runs in a job, with a batch that has its state's bucket.
type Work = func(ledger.View, *tree.Batch, *answer.Replies) error

type readQueue struct {
	waiting []read
	reading int // buckets
	widened int // the window, less minWindow
}

// take returns the reads for one more job, if any is to start. Beside another, a job
// starts only with a whole batch, as a read costs less the more share its job.
func (q *readQueue) take() []read {
	n := min(len(q.waiting), readsPerJob, minWindow+q.widened-q.reading)
	if q.reading > 0 && n < readsPerJob {
		return nil
	}
	reads := q.waiting[:n:n]
	q.waiting, q.reading = q.waiting[n:], q.reading+n
	return reads
}

// finish notes that a job has read n buckets.
func (q *readQueue) finish(n int, slow bool) {
	q.reading -= n
	if slow {
		q.widened = max(q.widened-n, 0)
	} else if len(q.waiting) > 0 {
		q.widened = min(q.widened+n, maxWindow-minWindow)
	}
}

// Warm reads a bucket that the next round will need, so that closing the round need
// not wait for it. If too many wait, it leaves the bucket to the round.
func (p *Prover) Warm(id proof.Hash) { p.read(forRounds, read{id: id}) }

// Read queues work for a spend that needs its bucket from the disk, and reports
// false if the queue is full.
func (p *Prover) Read(id proof.Hash, work Work, done func(error)) bool {
	return p.read(forSpends, read{id, work, done})
}

func (p *Prover) read(purpose purpose, r read) bool {
	q := &p.reads[purpose]
	if len(q.waiting) >= maxQueuedReads {
		return false
	}
	q.waiting = append(q.waiting, r)
	if n := len(q.waiting); n == 1 || n == readsPerJob { // later on the loop, so that a message's reads share jobs
		p.ledger.After(0, func() { p.startReaders(purpose) })
	}
	return true
}

func (p *Prover) startReaders(purpose purpose) {
	for q := &p.reads[purpose]; p.ledger.Loaded(); {
		reads := q.take()
		if len(reads) == 0 {
			return
		}
		errs, view := make([]error, len(reads)), p.ledger.View()
		var took time.Duration
		p.ledger.Run(func() error {
			start := p.env.Elapsed()
			defer func() { took = p.env.Elapsed() - start }()
			return p.readTogether(view, purpose, reads, errs)
		}, func(err error) {
			q.finish(len(reads), took > slowJob[purpose])
			for i, r := range reads {
				p.finishRead(r, cmp.Or(err, errs[i]))
			}
			clear(reads) // the queue's array outlives them
			p.startReaders(purpose)
		})
	}
}

// readTogether runs in a job. errs gets the error of each read's own work.
func (p *Prover) readTogether(view ledger.View, purpose purpose, reads []read, errs []error) error {
	ids := make([]proof.Hash, len(reads))
	for i := range reads {
		ids[i] = reads[i].id
	}
	if purpose == forRounds {
		return view.Snapshot.Warm(ids...)
	}
	batch, err := view.Snapshot.Open(ids)
	if err != nil {
		return err
	}
	defer batch.Release()
	out := p.cfg.Outlet.Replies()
	for i := range reads {
		errs[i] = reads[i].work(view, batch, out)
	}
	out.Send()
	return nil
}

func (p *Prover) finishRead(r read, err error) {
	outdated := errors.Is(err, tree.ErrStale) || errors.Is(err, tree.ErrOutOfRange)
	if err != nil && !outdated {
		p.ledger.Fail(err)
	}
	if r.done != nil {
		r.done(err)
	}
}
