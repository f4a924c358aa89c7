package client

import (
	"context"
	"math/rand/v2"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

// A client or stream that has left the gateway that it was dealt, its home,
// asks after it every one to two homeEvery, and goes back once it is fit.
const homeEvery = 15 * time.Second

func homeWait() time.Duration { return homeEvery + rand.N(homeEvery) }

// fit reports whether g sees fresh rounds and a leader for every shard.
func (s *shared) fit(ctx context.Context, g *gateway) bool {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	status, err := g.rpc.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return false
	}
	leaders := 0
	for _, n := range status.Nodes {
		if n.Up && n.Leader {
			leaders++
		}
	}
	return !status.Paused && leaders >= len(status.Cut)
}

// move takes the client from a gateway that failed to a later one. Many failures of one gateway move it once.
func (c *Client) move(from, to uint32) {
	if c.current.CompareAndSwap(from, to) {
		c.askHomeAt.Store(new(time.Now().Add(homeWait())))
	}
}

// firstTurn returns where a call starts. Now and then it also asks after the client's home, which delays no call.
func (c *Client) firstTurn() uint32 {
	turn, count := c.current.Load(), uint32(len(c.gateways))
	at := c.askHomeAt.Load()
	due := turn%count != 0 && at != nil && time.Now().After(*at)
	claimed := due && c.askHomeAt.CompareAndSwap(at, new(time.Now().Add(homeWait()))) // by this call alone
	if claimed {
		go func() {
			if c.fit(context.Background(), c.gateway(0)) {
				c.current.CompareAndSwap(turn, turn+count-turn%count)
			}
		}()
	}
	return turn
}

// watchHome sends on back whenever the stream's home is found fit, until ctx ends.
func (s *Stream) watchHome(ctx context.Context, back chan<- struct{}) {
	for pause(ctx, homeWait()) {
		if s.client.fit(ctx, s.client.gatewayIn(s.order, 0)) {
			select {
			case back <- struct{}{}:
			case <-ctx.Done():
			}
		}
	}
}
