package answer

import (
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// A round's proofs come faster than links carry them, so they wait while most of
// the gateways in use have maxUnsent bytes queued. They do not wait for a slow few.
// Past maxQueued, those are told to fetch their proofs, which they do at their own pace.
const (
	maxUnsent = 8 << 20
	maxQueued = 32 << 20
	// A gateway that has taken nothing for quietFor is idle or stuck, and has no say.
	quietFor = 200 * time.Millisecond
)

// Outlet is the way to the gateways. Jobs may send through it.
type Outlet struct {
	loop  loop.Loop
	links [roster.MaxNodes]link
}

// link is the way to one gateway.
type link struct {
	queued, written atomic.Int64 // bytes, ever
	seen            int64        // the loop's: written, when it last changed
	seenAt          time.Duration
}

// NewOutlet returns an outlet that sends through l.
func NewOutlet(l loop.Loop) *Outlet { return &Outlet{loop: l} }

func (l *link) unsent() int64 { return l.queued.Load() - l.written.Load() }

// Congested reports whether most of the gateways in use are working through a long queue.
func (o *Outlet) Congested(gateways int) bool {
	now := o.loop.Elapsed()
	behind, keepingUp := 0, 0
	for i := range gateways {
		link := &o.links[i]
		written := link.written.Load()
		if written != link.seen {
			link.seen, link.seenAt = written, now
		}
		switch {
		case now-link.seenAt >= quietFor:
		case link.unsent() > maxUnsent:
			behind++
		default:
			keepingUp++
		}
	}
	return behind > keepingUp
}

// AgainAll tells a gateway to send all of a message's requests again.
func (o *Outlet) AgainAll(from roster.Node, tags []uint64) { o.answerAll(from, tags, wire.Again, nil) }

// RefuseAll refuses all of a message's requests.
func (o *Outlet) RefuseAll(from roster.Node, tags []uint64, why wire.Reason) {
	o.answerAll(from, tags, wire.Refused, []byte{byte(why)})
}

func (o *Outlet) answerAll(from roster.Node, tags []uint64, kind wire.Kind, body []byte) {
	out := o.UrgentReplies()
	for _, tag := range tags {
		out.Add(OriginOf(from, tag), kind, body)
	}
	out.Send()
}
