package prove

import (
	"cmp"
	"errors"

	"keelstone.example/keelstone/internal/shard/answer"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// Each purpose has its own queue of buckets to read, and its own few jobs. So no number
// of lookups or replays can hold up the reads of a round, nor put more than a few
// batches ahead of the log's writes at the disk.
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
	maxReaders     = 3 // jobs at once
)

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
	readers int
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

// wantsReader gives a further job only a whole batch, as a read costs less the more share its job.
func (q *readQueue) wantsReader() bool {
	if q.readers == 0 {
		return len(q.waiting) > 0
	}
	return q.readers < maxReaders && len(q.waiting) >= readsPerJob
}

func (p *Prover) startReaders(purpose purpose) {
	q := &p.reads[purpose]
	for q.wantsReader() && p.ledger.Loaded() {
		n := min(len(q.waiting), readsPerJob)
		reads, errs, view := q.waiting[:n:n], make([]error, n), p.ledger.View()
		q.waiting = q.waiting[n:]
		q.readers++
		p.ledger.Run(func() error {
			ids := make([]proof.Hash, n)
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
		}, func(err error) {
			q.readers--
			for i, r := range reads {
				p.finishRead(r, cmp.Or(err, errs[i]))
			}
			p.startReaders(purpose)
		})
	}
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
