package answer

import (
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/meters"
	"keelstone.example/keelstone/proof"
)

// chunkSize bounds one message of answers.
const chunkSize = 128 << 10

var chunks = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// Replies collects answers into messages, for the loop or for one job. All its
// proofs are from one round.
type Replies struct {
	outlet     *Outlet
	checkpoint *proof.Checkpoint
	logEnd     uint64   // the least of its lookups'
	data       [][]byte // by gateway; each is nil or one of chunks
	counts     [wire.Marked + 1]int
	scratch    []byte
	urgent     bool
}

// Replies starts a batch of answers.
func (o *Outlet) Replies() *Replies { return &Replies{outlet: o} }

// UrgentReplies starts a batch that carries no proof, and need not queue behind those that do.
func (o *Outlet) UrgentReplies() *Replies { return &Replies{outlet: o, urgent: true} }

// Add adds one answer. It copies body.
func (p *Replies) Add(to Origin, kind wire.Kind, body []byte) {
	for int(to.Gateway) >= len(p.data) {
		p.data = append(p.data, nil)
	}
	if len(p.data[to.Gateway])+wire.AnswerHead+len(body) > chunkSize {
		p.flush(int(to.Gateway))
	}
	if p.data[to.Gateway] == nil {
		p.data[to.Gateway] = chunks.Get().(*[chunkSize]byte)[:0]
	}
	p.data[to.Gateway] = wire.AppendAnswer(p.data[to.Gateway], to.Tag, kind, body)
	p.counts[kind]++
}

// Refuse adds a refusal.
func (p *Replies) Refuse(to Origin, why wire.Reason) { p.Add(to, wire.Refused, []byte{byte(why)}) }

// Shed refuses a spend as overloaded.
func (p *Replies) Shed(to Origin, why flow.Bottleneck) {
	shed[why].Inc()
	p.Refuse(to, wire.Overloaded)
}

// CountShed counts spends that a gateway has refused as overloaded for this leader.
func CountShed(why flow.Bottleneck, spends int) { shed[why].Add(float64(spends)) }

// Send sends what has not been sent yet. Call it once, at the end.
func (p *Replies) Send() {
	for gateway := range p.data {
		p.flush(gateway)
	}
	for kind, n := range p.counts {
		if n > 0 {
			answered[kind].Add(float64(n))
		}
	}
}

func (p *Replies) flush(gateway int) {
	data, link := p.data[gateway], &p.outlet.links[gateway]
	if data == nil {
		return
	}
	p.data[gateway] = nil
	chunk := (*[chunkSize]byte)(data[:chunkSize])
	if len(data) < chunkSize/8 { // a queue is bounded by lengths, so a short message must not pin a chunk
		data = slices.Clone(data)
		chunks.Put(chunk)
		chunk = nil
	}
	link.queued.Add(int64(len(data)))
	sent := func() {
		link.written.Add(int64(len(data)))
		if chunk != nil {
			chunks.Put(chunk)
		}
	}
	m := &wire.Answers{Checkpoint: p.checkpoint, LogEnd: p.logEnd, Bulk: wire.Bulk{Data: data, Urgent: p.urgent, Sent: sent}}
	p.outlet.loop.Send(roster.GatewayName(gateway), m)
}

// The counters are made at the start, so that each is exported before it first counts.
var (
	answered = [...]prometheus.Counter{
		wire.Accepted: meters.Answers.WithLabelValues("accepted"),
		wire.Bound:    meters.Answers.WithLabelValues("certified"),
		wire.Conflict: meters.Answers.WithLabelValues("conflict"),
		wire.Expired:  meters.Answers.WithLabelValues("expired"),
		wire.Proof:    meters.Answers.WithLabelValues("lookup"),
		wire.Pending:  meters.Answers.WithLabelValues("lookup"),
		wire.Refused:  meters.Answers.WithLabelValues("refused"),
		wire.Again:    meters.Answers.WithLabelValues("again"),
		wire.Unknown:  meters.Answers.WithLabelValues("unknown"),
		wire.Marked:   meters.Answers.WithLabelValues("marked"),
	}
	shed = shedCounters()
)

func shedCounters() map[flow.Bottleneck]prometheus.Counter {
	counters := map[flow.Bottleneck]prometheus.Counter{}
	for _, b := range flow.Bottlenecks {
		counters[b] = meters.Shed.WithLabelValues(string(b))
	}
	return counters
}
