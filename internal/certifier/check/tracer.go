package check

import (
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/shelf"
	"keelstone.example/keelstone/proof"
)

// tracer keeps the shards' receipts until their deadlines, and tells gateways which spends have one.
type tracer struct {
	receipts shelf.Shelf[*wire.Receipts]
	requests errands[*wire.Trace]
}

func newTracer(l loop.Loop, limit int) *tracer {
	t := &tracer{receipts: shelf.Shelf[*wire.Receipts]{Limit: limit}}
	t.requests = errands[*wire.Trace]{loop: l, prepare: func(requests []errand[*wire.Trace]) func() {
		kept := map[uint16][]*wire.Receipts{}
		for _, q := range requests {
			if kept[q.message.Shard] == nil {
				kept[q.message.Shard] = t.receipts.Of(q.message.Shard)
			}
		}
		return func() { answerTraces(kept, requests) }
	}}
	return t
}

func (t *tracer) forget(certified uint64) {
	t.receipts.Drop(func(_ uint16, r *wire.Receipts) bool { return r.Deadline < certified })
}

func (t *tracer) keep(shard uint16, m *wire.Receipts) { t.receipts.Add(shard, m, len(m.Data)) }

func (t *tracer) onTrace(from roster.Node, m *wire.Trace) {
	if len(m.Data) <= wire.MaxEntrySpends*proof.HashSize {
		t.requests.add(from.Name, m, len(m.Data))
	}
}

// answerTraces is a job. It reads through the receipts, so that those which nobody asks about need no index.
func answerTraces(kept map[uint16][]*wire.Receipts, requests []errand[*wire.Trace]) {
	newest := map[uint16]map[proof.Hash]*wire.Receipts{}
	for _, q := range requests {
		if newest[q.message.Shard] == nil {
			newest[q.message.Shard] = map[proof.Hash]*wire.Receipts{}
		}
		for _, digest := range wire.Digests(q.message.Data) {
			newest[q.message.Shard][digest] = nil
		}
	}
	for shard, asked := range newest {
		for _, r := range kept[shard] {
			for _, digest := range wire.Digests(r.Data) {
				if old, wanted := asked[digest]; wanted && (old == nil || old.Position.Index < r.Position.Index) {
					asked[digest] = r
				}
			}
		}
	}
	for i, q := range requests {
		answer := &wire.Traced{Tag: q.message.Tag}
		for place, digest := range wire.Digests(q.message.Data) {
			if r := newest[q.message.Shard][digest]; r != nil {
				answer.Data = wire.AppendAnswer(answer.Data, uint64(place), wire.Accepted, wire.AcceptedBody(r.Position, r.Deadline))
			}
		}
		requests[i].answers = []any{answer}
	}
}
