package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/client/machine"
)

// route is the order in which a client or a stream tries the gateways, and what its
// requests have learnt of them. The machine numbers gateways by their turn in that order.
type route struct {
	*machine.Client
	owner     *Client
	order     []int        // of the owner's gateways
	askHomeAt atomic.Int64 // a machine.Time; zero while it is at home
}

func (c *Client) newRoute() *route {
	return &route{owner: c, order: c.deal(), Client: machine.NewClient(machine.Settings{
		Gateways: len(c.gateways), Round: c.network.RoundLength, RetryOverloaded: c.options.RetryOverloaded, Random: rand.Float64, Sent: &c.sent,
	})}
}

// deal returns an order. The first gateway, which is home, is dealt in turn. The rest
// are shuffled, so that the clients of a lost gateway do not all land on one other.
func (s *shared) deal() []int {
	order := rand.Perm(len(s.options.Gateways))
	first := slices.Index(order, int(s.spread.Add(1)%uint32(len(order))))
	order[0], order[first] = order[first], order[0]
	return order
}

func (r *route) gateway(turn int) *gateway { return r.owner.gateways[r.order[turn%len(r.order)]] }

// A route that has left home asks after it every one to two homeEvery, and goes back once it is fit.
const homeEvery = 15 * time.Second

// askAfterHome is called as each request starts, and delays none.
func (r *route) askAfterHome() {
	turn, at := r.Current(), r.askHomeAt.Load()
	if turn == 0 {
		if at != 0 {
			r.askHomeAt.Store(0)
		}
		return
	}
	now := r.owner.clock()
	claimed := int64(now) >= at && r.askHomeAt.CompareAndSwap(at, int64(now+homeEvery+rand.N(homeEvery))) // by this request alone
	if claimed && at != 0 {
		go func() {
			if r.gateway(0).fit() {
				r.Move(turn, 0)
			}
		}()
	}
}

// fit reports whether g sees fresh rounds and a leader for every shard.
func (g *gateway) fit() bool {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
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
