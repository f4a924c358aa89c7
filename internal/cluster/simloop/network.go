package simloop

import (
	"bytes"
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// Packet is one message on its way to one node, as the Hook sees it. Left
// alone, it arrives once, in order within its lane unless that is the burst lane.
type Packet struct {
	From, To *Node
	// Message is the sender's own value. To rewrite it, set another; Clone helps.
	Message any
	Drop    bool
	// Delay holds the message back, so that later ones may pass it.
	Delay time.Duration
	// Duplicates is how many more copies arrive, each at a time of its own.
	Duplicates int
}

type laneKey struct {
	from, to *Node
	lane     wire.Lane
}

// Clone returns a deep copy of the packet's message.
func (p *Packet) Clone() any {
	head, bulk := encode(p.Message)
	sender, _ := p.From.roster().Peer(p.From.Name)
	return decode(sender, head, bulk)
}

// Cut loses all that one name sends to another, until Heal.
func (w *World) Cut(from, to string) { w.cut[[2]string{from, to}] = true }

// Isolate cuts the named nodes off from all others in the roster, both ways.
func (w *World) Isolate(names ...string) {
	inside := map[string]bool{}
	for _, name := range names {
		inside[name] = true
	}
	for _, other := range w.Roster.Nodes {
		for _, name := range names {
			if !inside[other.Name] {
				w.Cut(name, other.Name)
				w.Cut(other.Name, name)
			}
		}
	}
}

// Heal undoes every Cut and Isolate.
func (w *World) Heal() { clear(w.cut) }

func (w *World) send(from *life, to string, m any) {
	head, bulk := encode(m)
	if sent := wire.SentOf(m); sent != nil {
		// A link here has no queue: the message is written at once, and its buffer is the sender's again.
		bulk = bytes.Clone(bulk)
		defer sent()
	}
	for _, n := range w.nodes {
		self := n == from.node
		// What a twin sends to its own name stays within its process.
		twin := to == from.node.Name && !self
		if n.Name != to || twin || !w.reaches(from.node, n) {
			continue
		}
		p := Packet{From: from.node, To: n, Message: m}
		if w.Hook != nil {
			w.Hook(&p)
		}
		switch {
		case p.Drop || !n.Up():
		case p.Message == m:
			w.travel(from, &p, head, bulk)
		default:
			newHead, newBulk := encode(p.Message)
			w.travel(from, &p, newHead, newBulk)
		}
	}
}

// travel copies bulk only on arrival. The real transport too reads it after
// Send returns, so a sender that reuses its buffer is found out.
func (w *World) travel(from *life, p *Packet, head, bulk []byte) {
	to := p.To
	stale := wire.StaleOf(p.Message)
	arrive := func() {
		if stale != nil && stale() {
			return
		}
		if sender, ok := authenticate(from, to); ok {
			w.record(sender.Name, to.Name, head, len(bulk))
			to.deliver(sender, decode(sender, head, bulk))
		}
	}
	key := laneKey{p.From, to, wire.LaneOf(p.Message)}
	w.lanes[key] = max(w.lanes[key], w.now+w.Draw(w.Latency))
	wait := w.lanes[key] - w.now + p.Delay
	if key.lane == wire.Burst {
		wait = w.Draw(w.Latency) + p.Delay
	}
	to.life.After(wait, arrive)
	for range p.Duplicates {
		to.life.After(wait+w.Draw(Span{0, 10 * w.Latency.Max}), arrive)
	}
}

// disconnect tells the nodes that have talked with a dying one.
func (w *World) disconnect(dying *life) {
	from := dying.node
	for _, to := range w.nodes {
		talked := false
		for lane := range wire.Lanes {
			_, out := w.lanes[laneKey{from, to, lane}]
			_, in := w.lanes[laneKey{to, from, lane}]
			talked = talked || out || in
		}
		if !talked || to.Name == from.Name || !w.reaches(from, to) {
			continue
		}
		to.life.After(w.Draw(w.Latency), func() {
			if sender, ok := to.roster().Peer(from.Name); ok {
				to.Handler.Handle(sender, &wire.Disconnected{})
			}
		})
	}
}

func (w *World) reaches(from, to *Node) bool { return to.Up() && !w.cut[[2]string{from.Name, to.Name}] }

// authenticate is mutual TLS: each end must hold the key in the other's roster.
func authenticate(from *life, to *Node) (roster.Node, bool) {
	sender, known := to.roster().Peer(from.node.Name)
	receiver, _ := from.node.roster().Peer(to.Name)
	if !known || to == from.node {
		return sender, known
	}
	sameInstances := sender.Instance == from.node.Instance && receiver.Instance == to.Instance
	return sender, sameInstances && sender.Key.Equal(from.key) && receiver.Key.Equal(to.life.key)
}

func encode(m any) (head, bulk []byte) {
	head, bulk, err := wire.Encode(m)
	if err != nil {
		panic(fmt.Sprintf("simloop: %v", err))
	}
	return head, bulk
}

// decode panics where the real transport would hang up, because in a
// simulation a message that its sender may not send is a bug.
func decode(sender roster.Node, head, bulk []byte) any {
	m, err := wire.Decode(sender.Role, head, bytes.Clone(bulk))
	if err != nil {
		panic(fmt.Sprintf("simloop: from %s: %v", sender.Name, err))
	}
	return m
}
