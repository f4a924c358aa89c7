package check

import (
	"keelstone.example/keelstone/internal/certifier/check/stash"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// takeReceipts stores a leader's, and answers once they are synced. A seat that cannot says nothing, and the leader needs only five.
func (c *Checker) takeReceipts(leader roster.Node, m *wire.Receipts) {
	if c.inReach(m.Round()) && c.stashTakes(leader.Shard) {
		c.stash.SyncReceipts(leader.Shard, m, func() { c.env.Send(leader.Name, &wire.Saved{Deposit: m.Deposit}) })
	}
}

// tracer tells gateways which spends have a receipt.
type tracer struct{ requests errands[*wire.Trace] }

func newTracer(l loop.Loop, kept *stash.Stash) *tracer {
	return &tracer{errands[*wire.Trace]{loop: l, whenReady: kept.WhenLoaded, prepare: func(requests []errand[*wire.Trace]) func() {
		receipts := map[uint16][]wire.EntryReceipts{}
		for _, q := range requests {
			if receipts[q.message.Shard] == nil {
				receipts[q.message.Shard] = kept.Receipts(q.message.Shard)
			}
		}
		return func() { answerTraces(receipts, requests) }
	}}}
}

func (t *tracer) onTrace(from roster.Node, m *wire.Trace) {
	if len(m.Data) <= wire.MaxEntrySpends*wire.ReceiptSize {
		t.requests.add(from.Name, m, len(m.Data))
	}
}

// answerTraces is a job. It reads through the receipts, so that those which nobody asks about need no index.
func answerTraces(kept map[uint16][]wire.EntryReceipts, requests []errand[*wire.Trace]) {
	newest := map[uint16]map[wire.Receipt]*wire.EntryReceipts{}
	for _, q := range requests {
		if newest[q.message.Shard] == nil {
			newest[q.message.Shard] = map[wire.Receipt]*wire.EntryReceipts{}
		}
		for _, receipt := range wire.EachReceipt(q.message.Data) {
			newest[q.message.Shard][receipt] = nil
		}
	}
	for shard, asked := range newest {
		for i, entry := range kept[shard] {
			for _, receipt := range wire.EachReceipt(entry.Data) {
				if old, wanted := asked[receipt]; wanted && (old == nil || old.Position.Index < entry.Position.Index) {
					asked[receipt] = &kept[shard][i]
				}
			}
		}
	}
	for i, q := range requests {
		answer := &wire.Traced{Tag: q.message.Tag}
		for place, receipt := range wire.EachReceipt(q.message.Data) {
			if r := newest[q.message.Shard][receipt]; r != nil {
				answer.Data = wire.AppendAnswer(answer.Data, uint64(place), wire.Accepted, wire.AcceptedBody(r.Position, r.Deadline))
			}
		}
		requests[i].answers = []any{answer}
	}
}
