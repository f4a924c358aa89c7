package prove

import (
	"errors"

	"keelstone.example/keelstone/internal/shard/answer"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/tree"
)

// priority keeps lookups of old leaves from holding up the reads that spends need.
type priority int

const (
	forSpends priority = iota
	forLookups
	priorities
)

const readsPerJob = 8

// readLimits bounds the reads that are queued, and the jobs that wait on the disk at once.
// A read costs as much as several spends, so while spends are refused lookups get few.
func (p *Prover) readLimits(priority priority) (queued, readers int) {
	switch {
	case priority == forSpends:
		return 16384, 24
	case p.cfg.Flooded():
		return 256, 1
	}
	return 16384, 16
}

// read is work that needs a bucket from the disk.
type read struct {
	work func(ledger.View, *answer.Replies) error // runs in a job
	done func(error)                              // may be nil
}

type readQueue struct {
	waiting []read
	readers int
}

// Read queues work for a spend that needs a bucket from the disk, and reports
// false if the queue is full. done may be nil.
func (p *Prover) Read(work func(ledger.View, *answer.Replies) error, done func(error)) bool {
	return p.read(forSpends, work, done)
}

func (p *Prover) read(priority priority, work func(ledger.View, *answer.Replies) error, done func(error)) bool {
	q := &p.reads[priority]
	if most, _ := p.readLimits(priority); len(q.waiting) >= most {
		return false
	}
	if len(q.waiting) == 0 { // later on the loop, so that a batch's reads share jobs
		p.ledger.After(0, func() { p.startReaders(priority) })
	}
	q.waiting = append(q.waiting, read{work, done})
	return true
}

func (p *Prover) startReaders(priority priority) {
	q := &p.reads[priority]
	_, most := p.readLimits(priority)
	for len(q.waiting) > 0 && q.readers < most && p.ledger.Loaded() {
		n := min(len(q.waiting), readsPerJob)
		batch, errs, view := q.waiting[:n:n], make([]error, n), p.ledger.View()
		q.waiting = q.waiting[n:]
		q.readers++
		p.ledger.Run(func() error {
			out := p.cfg.Outlet.Replies()
			for i, read := range batch {
				errs[i] = read.work(view, out)
			}
			out.Send()
			return nil
		}, func(error) {
			q.readers--
			for i, read := range batch {
				p.finishRead(read, errs[i])
			}
			p.startReaders(priority)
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
