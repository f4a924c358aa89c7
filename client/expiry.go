package client

import (
	"context"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/client/machine"
)

// Only the gateway that took a spend tells of its expiry, and only once. While the shard is
// down, any other just refuses it. A caller that knows the deadline looks in the rounds instead.
// That proves nothing, but ends the wait at the deadline: the result is Unknown and Unproven.

// newestCut returns a gateway's newest round, and what it says is that round's cut. The round is nil if it gives none.
func (s *shared) newestCut(ctx context.Context, g *gateway) (*round, []*pb.ShardCut) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	at := s.contactNow()
	status, err := g.rpc.Status(ctx, &pb.StatusRequest{HeldRound: at.since})
	if err != nil || status.Latest == nil {
		return nil, nil
	}
	evidence, err := s.takeRound(ctx, g, at.told(status.Latest.HeldHash), status.Latest.Checkpoint)
	if err != nil {
		return nil, nil
	}
	return evidence, status.Cut
}

// missedDeadline reports whether a round shows that a request which waits for a retry has expired. It then fills in the result.
func (s *shared) missedDeadline(r *request, evidence *round, cut []*pb.ShardCut, result *Result) bool {
	return r.suspected && !r.Lapsed() && evidence != nil && r.deadline <= evidence.Round() && s.readCut(r, cut, evidence, result) == nil
}

// findExpiries asks gateways for their newest round until ctx ends. One question serves all the stream's requests, so a few a second do.
func (s *Stream) findExpiries(ctx context.Context) {
	for {
		select {
		case g := <-s.suspicions:
			s.endExpired(s.client.newestCut(ctx, g))
			pause(ctx, 250*time.Millisecond)
		case <-ctx.Done():
			return
		}
	}
}

func (s *Stream) endExpired(evidence *round, cut []*pb.ShardCut) {
	s.forEach(func(p *slot) {
		if s.client.missedDeadline(&p.request, evidence, cut, &s.result) {
			p.found = new(s.result)
			s.step(p, 0, &machine.Event{Kind: machine.Missed})
		}
	})
}
