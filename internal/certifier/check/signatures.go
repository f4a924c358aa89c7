package check

import (
	"sync"

	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/proof"
)

// hasBatch reports whether the shards' queues together make a batch. A round's last entries are small, and
// would otherwise each wait for a tick, or for the last step, which the round then waits for.
func (c *Checker) hasBatch() bool {
	queued := 0
	for _, s := range c.shards {
		queued += s.queued
	}
	return queued >= sigcheck.Batch
}

// startBatch starts checking a shard's oldest queued spends, if a whole batch is to be had or they have been flushed.
// A small batch costs more for each spend, so any room in it goes to the other shards' queues.
func (c *Checker) startBatch(s *shard, whole bool) bool {
	if s.flushed == 0 && (s.queued == 0 || !whole) {
		return false
	}
	var b batch
	b.fill(s)
	for _, other := range c.shards {
		b.fill(other)
	}
	network := c.env.Network.ID
	c.run(func() { checkSignatures(network, b.copies, b.count) }, func() {
		for i, e := range b.entries {
			if s := b.shards[i]; s.entries[e.index] == e { // it may have been discarded meanwhile
				s.spendBytes += b.copies[i].size() - e.size()
				*e = b.copies[i]
			}
		}
	})
	return true
}

// batch is the entries of one job, each with its shard and the copy that the job changes.
type batch struct {
	entries []*entry
	shards  []*shard
	copies  []entry
	count   int // of spends
}

func (b *batch) fill(s *shard) {
	for b.count < sigcheck.Batch && len(s.queue) > 0 {
		e := s.queue[0]
		b.entries, b.shards, b.copies, b.count = append(b.entries, e), append(b.shards, s), append(b.copies, *e), b.count+e.count
		s.queue[0], s.queue = nil, s.queue[1:]
		s.queued, s.flushed = s.queued-e.count, max(s.flushed-e.count, 0)
	}
}

type scratch struct {
	spends []byte
	xs     []byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// checkSignatures is a job. It turns entries that hold count spends into checked ones.
func checkSignatures(network proof.Hash, entries []entry, count int) {
	tmp := scratches.Get().(*scratch)
	defer scratches.Put(tmp)
	spends, xs := entries[0].raw, entries[0].xs
	if len(entries) > 1 {
		tmp.spends, tmp.xs = tmp.spends[:0], tmp.xs[:0]
		for _, e := range entries {
			tmp.spends = append(tmp.spends, e.raw...)
			tmp.xs = append(append(tmp.xs, e.xs...), make([]byte, e.count*sigcheck.XsSize-len(e.xs))...)
		}
		spends, xs = tmp.spends, tmp.xs
	}
	ids, valid := make([]proof.Hash, count), make([]bool, count)
	sigcheck.SpendsGivenXs(network, spends, xs, ids, valid)
	spendsChecked.Add(float64(count))

	for i := range entries {
		e := &entries[i]
		n := e.count
		e.ids, e.valid, e.xs = ids[:n], valid[:n], nil
		e.starts, e.lastRound = make([]uint32, n+1), spendbatch.Forever
		for slot, spend := range e.raw.All() {
			e.starts[slot+1] = e.starts[slot] + uint32(len(spend))
			e.lastRound = min(e.lastRound, spend.LastRound())
		}
		e.digest = attest.EntryDigest(e.raw)
		ids, valid = ids[n:], valid[n:]
	}
}
