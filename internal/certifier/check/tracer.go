package check

import (
	"math"

	"keelstone.example/keelstone/internal/certifier/check/stash"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// takeReceipts stores a leader's, and answers once they are synced. A seat that cannot says nothing, and the leader needs only five.
func (c *Checker) takeReceipts(leader roster.Node, m *wire.Receipts) {
	if c.inReach(m.Round()) && c.stashTakes(leader.Shard, false) {
		c.stash.SyncReceipts(leader.Shard, m, func() { c.env.Send(leader.Name, &wire.Saved{Deposit: m.Deposit}) })
	}
}

// tracer tells gateways which spends have a receipt.
type tracer struct {
	requests errands[*wire.Trace]
	kept     *stash.Stash
	// bornBy has, for each shard, a round whose cut has it. No other shard logs its spends after that round.
	bornBy map[uint16]uint64
}

func newTracer(l loop.Loop, kept *stash.Stash) *tracer {
	t := &tracer{kept: kept, bornBy: map[uint16]uint64{}}
	t.requests = errands[*wire.Trace]{loop: l, whenReady: kept.WhenLoaded, prepare: func(requests []errand[*wire.Trace]) func() {
		receipts := t.receiptsFor(requests)
		return func() { answerTraces(receipts, requests) }
	}}
	return t
}

// follow takes the cut of the settled round. That may go back to before a split.
func (t *tracer) follow(round uint64, cut proof.Cut) {
	bornBy := make(map[uint16]uint64, len(cut))
	for _, span := range cut {
		first, known := t.bornBy[span.Shard]
		if !known {
			first = round
		}
		bornBy[span.Shard] = first
	}
	t.bornBy = bornBy
}

func (t *tracer) onTrace(from roster.Node, m *wire.Trace) {
	if len(m.Data) <= wire.MaxEntrySpends*wire.ReceiptSize {
		t.requests.add(from.Name, m, len(m.Data))
	}
}

// shardsReceipts is those of one entry of a shard's log.
type shardsReceipts struct {
	shard uint16
	wire.EntryReceipts
}

// receiptsFor returns all that may be of some requests' spends: those of their shards, and any
// that is older than one of those. So a shard that is long dead has no busy one's searched for it.
func (t *tracer) receiptsFor(requests []errand[*wire.Trace]) (all []shardsReceipts) {
	asked, youngest := map[uint16]bool{}, uint64(0)
	for _, q := range requests {
		born, known := t.bornBy[q.message.Shard]
		if !known {
			born = math.MaxUint64
		}
		asked[q.message.Shard], youngest = true, max(youngest, born)
	}
	for _, shard := range t.kept.Shards() {
		for _, entry := range t.kept.Receipts(shard) {
			if asked[shard] || wire.LoggedIn(entry.Deadline) <= youngest {
				all = append(all, shardsReceipts{shard, entry})
			}
		}
	}
	return all
}

// answerTraces is a job. It reads through the receipts, so that those which nobody asks about need no index.
func answerTraces(kept []shardsReceipts, requests []errand[*wire.Trace]) {
	newest := map[wire.Receipt]*wire.Found{}
	for _, q := range requests {
		for _, receipt := range wire.EachReceipt(q.message.Data) {
			newest[receipt] = nil
		}
	}
	for _, entry := range kept {
		found := &wire.Found{Shard: entry.shard, Position: entry.Position, Deadline: entry.Deadline}
		for _, receipt := range wire.EachReceipt(entry.Data) {
			if old, wanted := newest[receipt]; wanted && (old == nil || found.Follows(*old)) {
				newest[receipt] = found
			}
		}
	}
	for i, q := range requests {
		answer := &wire.Traced{Tag: q.message.Tag}
		for place, receipt := range wire.EachReceipt(q.message.Data) {
			if newest[receipt] != nil {
				found := *newest[receipt]
				found.Place = place
				answer.Data = found.Append(answer.Data)
			}
		}
		requests[i].answers = []any{answer}
	}
}
