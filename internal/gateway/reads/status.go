package reads

import (
	"context"
	"strings"
	"unicode"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/internal/sys/release"
)

// catchUpWait is how long a call waits for a round that the gateway is about to learn.
const catchUpWait = 2 * StatusEvery

// freshTip returns the tip, after a short wait if a replica is known to be ahead of it.
func (s *Service) freshTip(ctx context.Context) *netview.Tip {
	var want uint64
	for _, r := range s.config.View.Nodes.Live(func(r *netview.Report) bool { return r.Node.Role == roster.Aggregator }) {
		want = max(want, r.Round)
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	return s.awaitRound(ctx, want)
}

// awaitRound returns the tip once it has reached a round, or ctx has ended.
func (s *Service) awaitRound(ctx context.Context, round uint64) *netview.Tip {
	for {
		t := s.config.View.Chain.Tip()
		if t.Cut != nil && t.Newest.Round() >= round {
			return t
		}
		select {
		case <-t.Replaced:
		case <-ctx.Done():
			return t
		}
	}
}

// Status serves the call of that name.
func (s *Service) Status(ctx context.Context, r *pb.StatusRequest) (*pb.StatusResponse, error) {
	t := s.freshTip(ctx)
	response := &pb.StatusResponse{
		Network: s.config.Network.ID.String(),
		Gateway: s.config.Name,
		Latest:  s.encodeNewest(ctx, t.Newest, r.GetHeldRound()),
		Paused:  s.config.View.Chain.Paused(),
		Cut:     pb.EncodeCut(t.Cut),
		Archive: s.archiveStatus(t),
	}
	if err := s.addDiagnosis(r, response); err != nil {
		return nil, err
	}
	live := s.live()
	response.Forecasts = sumUpForecasts(live)
	for _, n := range s.config.Roster().Servers() {
		r, up := live[n.Name]
		node := &pb.Node{Name: n.Name, Role: n.Role.String(), Site: n.Site, Up: up, Ready: r.Ready, Round: r.Round, Version: printable(r.Release, longestVersion)}
		if n.Name == s.config.Name {
			node.Up, node.Ready, node.Round = true, s.config.Ready(), t.Newest.Round()
			node.Version, node.Detail = release.Version(), s.config.Problem()
		}
		leader, _ := s.config.View.Nodes.Leader(n.Shard)
		node.Leader = r.Leader && leader == n.Name
		node.Sequencer = r.Sequencer && n.Role == roster.Aggregator
		node.QuorumStart = r.QuorumStart && n.Role == roster.Certifier
		if r.Doing != "" {
			node.Detail = printable(r.Doing, longestReason)
		}
		if r.Hindrance != "" {
			node.Detail = "cannot serve as leader: " + printable(r.Hindrance, longestReason)
		}
		if node.Leader && r.Refusing != 0 {
			node.Detail = dispatch.ShardRefusal(r.Refusing).Message
		}
		if up && n.Role == roster.Checker {
			node.Detail = describeDuty(r.Status)
		}
		if r.Held != "" {
			node.Detail = printable(r.Held, longestReason)
		}
		response.Nodes = append(response.Nodes, node)
	}
	return response, nil
}

const longestVersion, longestReason = 100, 600

// printable bounds what a node, which may lie, says of itself, and drops what could steer a terminal.
func printable(said string, longest int) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return -1
		}
		return r
	}, strings.ToValidUTF8(said[:min(len(said), longest)], ""))
}
