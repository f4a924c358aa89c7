package node

import (
	"context"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	rosterchain "keelstone.example/keelstone/internal/consensus/rosters"
)

// maxCarried bounds the reports that wait for one peer. Others are lost, and made up for.
const maxCarried = 8

// courier also sends a seat's reports by the one call that works between any two programs, while an upgrade is
// unfinished. Otherwise a switch that left no five seats on one protocol could not be called off.
type courier struct {
	node   *node
	queues [roster.Seats]chan []byte
}

// carry is called on the loop.
func (c *courier) carry(life context.Context, to string, m *rosterchain.Report) {
	if !c.node.rosters.current().Release.Unfinished || m.Idle() {
		return
	}
	peer, _ := roster.ParseName(to)
	head, _, err := wire.Encode(m)
	if err != nil {
		return
	}
	if c.queues[peer.Index] == nil {
		c.queues[peer.Index] = make(chan []byte, maxCarried)
		go c.run(life, to, c.queues[peer.Index])
	}
	select {
	case c.queues[peer.Index] <- head:
	default:
	}
}

func (c *courier) run(life context.Context, to string, queue <-chan []byte) {
	for {
		select {
		case head := <-queue:
			peer, _ := c.node.rosters.current().Node(to)
			_, _ = c.node.transport.Exchange(life, peer, head) // it is repeated
		case <-life.Done():
			return
		}
	}
}
