package check

import (
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/proof"
)

// startBatch starts checking the oldest queued spends, if they make a batch or
// have been flushed.
func (c *Checker) startBatch(s *shard) bool {
	if s.queued < sigcheck.Batch && s.flushed == 0 {
		return false
	}
	var batch []entry
	count := 0
	for count < sigcheck.Batch && len(batch) < len(s.queue) {
		batch = append(batch, *s.queue[len(batch)])
		count += batch[len(batch)-1].count
	}
	taken := slices.Clone(s.queue[:len(batch)])
	clear(s.queue[:len(batch)])
	s.queue, s.queued, s.flushed = s.queue[len(batch):], s.queued-count, max(s.flushed-count, 0)

	network := c.env.Network.ID
	c.run(func() { checkSignatures(network, batch, count) }, func() {
		for i, e := range taken {
			if s.entries[e.index] == e { // it may have been discarded meanwhile
				s.spendBytes += batch[i].size() - e.size()
				*e = batch[i]
			}
		}
	})
	return true
}

type scratch struct {
	spends []byte
	ids    []proof.Hash
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// checkSignatures is a job. It turns entries that hold count spends into checked ones.
func checkSignatures(network proof.Hash, entries []entry, count int) {
	tmp := scratches.Get().(*scratch)
	defer scratches.Put(tmp)
	spends := entries[0].raw
	if len(entries) > 1 {
		tmp.spends = tmp.spends[:0]
		for _, e := range entries {
			tmp.spends = append(tmp.spends, e.raw...)
		}
		spends = tmp.spends
	}
	tmp.ids = slices.Grow(tmp.ids[:0], count)[:count]
	valid := make([]bool, count)
	sigcheck.Spends(network, spends, tmp.ids, valid)
	spendsChecked.Add(float64(count))

	ids := tmp.ids
	for i := range entries {
		e := &entries[i]
		n := e.count
		e.bindings, e.signed, e.lastRound = make([]binding, n), make([]spendbatch.Spend, n), spendbatch.Forever
		for slot, spend := range e.raw.All() {
			e.bindings[slot], e.signed[slot] = binding{ids[slot], spend.Payload()}, spend
			e.lastRound = min(e.lastRound, spend.LastRound())
		}
		e.digest = e.digestOf(func(int) bool { return true })
		e.raw, e.valid = nil, valid[:n]
		ids, valid = ids[n:], valid[n:]
	}
}
