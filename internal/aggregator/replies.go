package aggregator

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/loop"
	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

const (
	chunkSize = 128 << 10 // of one message of answers
	// Proofs wait while this much is queued for a gateway, unless it has taken
	// nothing for so long that it would only hold up the others.
	maxUnsent = 8 << 20
	stuckFor  = 200 * time.Millisecond
)

var chunks = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// origin says who asked: a gateway, and its tag for the request.
type origin struct {
	tag     uint64
	gateway uint16
}

func originOf(from roster.Node, tag uint64) origin { return origin{tag, uint16(from.Index)} }

// outlet is the way to the gateways. Jobs may send through it.
type outlet struct {
	loop  loop.Loop
	links [roster.MaxNodes]struct {
		queued, written atomic.Int64 // bytes, ever
		seen            int64        // the loop's: written, when it last changed
		seenAt          time.Duration
	}
}

// congested reports whether one of the gateways is working through a long queue.
func (o *outlet) congested(gateways int) (congested bool) {
	now := o.loop.Elapsed()
	for i := range gateways {
		link := &o.links[i]
		written := link.written.Load()
		if written != link.seen {
			link.seen, link.seenAt = written, now
		}
		congested = congested || link.queued.Load()-written > maxUnsent && now-link.seenAt < stuckFor
	}
	return congested
}

// replies collects answers into messages, for the loop or for one job. All its
// proofs are from one round.
type replies struct {
	outlet     *outlet
	checkpoint *proof.Checkpoint
	data       [][]byte // by gateway; each is nil or one of chunks
	counts     [wire.Unknown + 1]int
	scratch    []byte
	urgent     bool // they carry no proof, and need not queue behind those that do
}

func (r *Replica) replies() *replies { return &replies{outlet: r.outlet} }

func (p *replies) add(to origin, kind wire.Kind, body []byte) {
	for int(to.gateway) >= len(p.data) {
		p.data = append(p.data, nil)
	}
	if len(p.data[to.gateway])+wire.AnswerHead+len(body) > chunkSize {
		p.flush(int(to.gateway))
	}
	if p.data[to.gateway] == nil {
		p.data[to.gateway] = chunks.Get().(*[chunkSize]byte)[:0]
	}
	p.data[to.gateway] = wire.AppendAnswer(p.data[to.gateway], to.tag, kind, body)
	p.counts[kind]++
}

func (p *replies) refuse(to origin, why wire.Reason) { p.add(to, wire.Refused, []byte{byte(why)}) }

// shed refuses a spend as overloaded.
func (p *replies) shed(to origin, why bottleneck) {
	shed[why].Inc()
	p.refuse(to, wire.Overloaded)
}

func (p *replies) flush(gateway int) {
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
	p.outlet.loop.Send(roster.GatewayName(gateway), &wire.Answers{Checkpoint: p.checkpoint, Bulk: wire.Bulk{Data: data, Urgent: p.urgent, Sent: func() {
		link.written.Add(int64(len(data)))
		if chunk != nil {
			chunks.Put(chunk)
		}
	}}})
}

func (p *replies) send() {
	for gateway := range p.data {
		p.flush(gateway)
	}
	for kind, n := range p.counts {
		if n > 0 {
			answers[kind].Add(float64(n))
		}
	}
}

func (r *Replica) answerAll(from roster.Node, tags []uint64, kind wire.Kind, body []byte) {
	out := r.replies()
	out.urgent = true
	for _, tag := range tags {
		out.add(originOf(from, tag), kind, body)
	}
	out.send()
}

func (r *Replica) refuseAll(from roster.Node, tags []uint64, why wire.Reason) {
	r.answerAll(from, tags, wire.Refused, []byte{byte(why)})
}

func (r *Replica) shedAll(from roster.Node, tags []uint64, why bottleneck) {
	shed[why].Add(float64(len(tags)))
	r.refuseAll(from, tags, wire.Overloaded)
}

// sendBack tells the gateways to submit spends again, to whoever leads.
func (r *Replica) sendBack(spends []spend) {
	out := r.replies()
	for i := range spends {
		out.add(spends[i].origin, wire.Again, nil)
	}
	out.send()
}
