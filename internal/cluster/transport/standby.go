package transport

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// A connection takes three round trips to open, and the reply's takes three more. Between sites that is much of a
// change of leader or sequencer, and it is seconds if a site has turned slow. So the links that such a change would need
// are opened ahead of it. They cost their heartbeats. See journal/cold-links-and-a-hasty-refusal.md.

// standbyTime is how long such a link outlasts its reason.
const standbyTime = 10 * time.Second

// standBy is part of each patrol.
func (t *Transport) standBy(conns []*conn) {
	nodes := t.config.Roster()
	self, listed := nodes.Node(t.config.Name)
	if !listed || self.Site == "" || !t.isListening() {
		return
	}
	keep := func(lane wire.Lane, peers ...roster.Node) {
		for _, peer := range peers {
			if self.Near(peer) {
				continue
			}
			if l := t.link(linkKey{peer.Name, lane}); l != nil {
				l.standBy()
			}
		}
	}
	if nodes.IsCandidate(self.Name) { // one that stands must be heard before the next one's turn
		keep(wire.Control, nodes.Candidates()...)
	}
	hasClients := false
	for _, c := range conns {
		switch {
		case c.lane != wire.Data:
		case self.Role == roster.Gateway && c.peer.Role == roster.Aggregator && c.used.Swap(false):
			keep(wire.Data, nodes.Replicas(c.peer.Shard)...)
		case self.Role == roster.Aggregator && c.peer.Role == roster.Gateway && c.accepted:
			keep(wire.Data, c.peer)
			hasClients = true
		}
	}
	if hasClients {
		keep(wire.Data, nodes.Replicas(self.Shard)...)
	}
}

// standBy has the link keep or seek a connection for standbyTime.
func (l *link) standBy() {
	l.standby.set(standbyTime)
	if l.hangUp.Load() == nil {
		signal(l.queue.ready)
	}
}
