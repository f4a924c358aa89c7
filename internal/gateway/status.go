package gateway

import (
	"context"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/roster"
)

// catchUpWait is how long a call waits for a round that the gateway is about to learn.
const catchUpWait = 2 * statusEvery

// freshTip returns the tip, after a short wait if a replica is known to be ahead of it.
func (g *Gateway) freshTip(ctx context.Context) *tip {
	var want uint64
	for _, r := range g.health.live(func(r *report) bool { return r.node.Role == roster.Aggregator }) {
		want = max(want, r.Round)
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	return g.awaitRound(ctx, want)
}

// awaitRound returns the tip once it has reached a round, or ctx has ended.
func (g *Gateway) awaitRound(ctx context.Context, round uint64) *tip {
	for {
		t := g.ledger.tip()
		if t.cut != nil && t.newest.Round() >= round {
			return t
		}
		select {
		case <-t.replaced:
		case <-ctx.Done():
			return t
		}
	}
}

func (s service) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	t := s.freshTip(ctx)
	response := &pb.StatusResponse{
		Network: s.config.Network.ID.String(),
		Gateway: s.config.Name,
		Latest:  pb.EncodeRound(t.newest.Checkpoint()),
		Paused:  s.ledger.paused(),
		Cut:     pb.EncodeCut(t.cut),
	}
	live := map[string]report{}
	for _, r := range s.health.live(func(*report) bool { return true }) {
		live[r.node.Name] = r
	}
	for _, n := range s.config.Roster().Servers() {
		r, up := live[n.Name]
		node := &pb.Node{Name: n.Name, Role: n.Role.String(), Up: up, Ready: r.Ready, Round: r.Round}
		if n.Name == s.config.Name {
			node.Up, node.Ready, node.Round = true, s.Ready(), t.newest.Round()
		}
		node.Leader = r.Leader && s.health.leader(n.Shard).name == n.Name
		if node.Leader && r.Refusing != 0 {
			node.Detail = shardRefusal(r.Refusing).Message
		}
		if r.Restored {
			node.Detail = "restored or wiped; waits for intact peers, or for `keelstone resume --last-state`"
		}
		response.Nodes = append(response.Nodes, node)
	}
	return response, nil
}
