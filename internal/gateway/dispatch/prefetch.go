package dispatch

import (
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/prefetch"
)

// A request and its sink have left the processor's caches by the time an answer comes. So those
// of a group of answers are fetched together, a step at a time, and their waits overlap.

const (
	prefetchGroup = 16
	// sinkBytes of a sink's start are fetched.
	sinkBytes = 256
)

// Prefetcher is a Sink that can prefetch whatever else Deliver needs, for an answer of about so many bytes.
type Prefetcher interface{ Prefetch(bytes int) }

// prefetchAnswers prepares for the first group of some answers.
func (t *table) prefetchAnswers(data []byte, proofs bool) {
	slots, bytes := make([]uint32, 0, prefetchGroup), 0
	for range prefetchGroup {
		a, rest, err := wire.NextAnswer(data)
		if err != nil {
			break
		}
		data, bytes = rest, max(bytes, len(a.Body))
		if slot := uint32(a.Tag) % (1 << slotBits); tableOf(a.Tag) == t.number && int(slot) < len(t.sinks) {
			slots = append(slots, slot)
			prefetch.Of(&t.sinks[slot])
			prefetch.Of(&t.due[slot])
			prefetch.Of(t.at(slot))
		}
	}
	for _, slot := range slots {
		prefetch.Start(t.sinks[slot], sinkBytes)
		if r := t.at(slot); proofs && r.isFirst {
			t.firsts.prefetch(&r.ID)
		}
	}
	for _, slot := range slots {
		if sink, can := t.sinks[slot].(Prefetcher); can {
			sink.Prefetch(bytes)
		}
	}
}

// prefetchSubmissions prepares for the first group of some new requests.
func (t *table) prefetchSubmissions(batch []Submission) {
	for i := range min(len(batch), prefetchGroup) {
		t.firsts.prefetch(&batch[i].ID)
		prefetch.Start(batch[i].To, 1)
		if i < len(t.free) {
			prefetch.Of(t.at(t.free[len(t.free)-1-i]))
		}
	}
}
