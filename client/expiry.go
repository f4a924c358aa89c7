package client

import (
	"context"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

// Only the gateway that took a spend tells of its expiry, and only once. While the shard is
// down, any other just refuses it. A caller that knows the deadline looks in the rounds instead.
// That proves nothing, but ends the wait at the deadline: the result is Unknown and Unproven.

// mayHaveExpired reports whether r was accepted, and its shard is now out of reach.
func (r *request) mayHaveExpired() bool { return r.deadline != 0 && r.refusal == NoQuorum }

// newestCut returns a gateway's newest round, and what it says is that round's cut. The round is nil if it gives none.
func (s *shared) newestCut(ctx context.Context, g *gateway) (*round, []*pb.ShardCut) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	status, err := g.rpc.Status(ctx, &pb.StatusRequest{})
	if err != nil || status.Latest == nil {
		return nil, nil
	}
	evidence, err := s.verifyRound(ctx, g, status.Latest.Checkpoint)
	if err != nil {
		return nil, nil
	}
	return evidence, status.Cut
}

// findExpiry reports whether a gateway's newest round shows that a single call has expired.
func (c *Client) findExpiry(ctx context.Context, r *request, turn uint32, result *Result) bool {
	ctx, cancel := context.WithDeadline(ctx, r.giveUp)
	defer cancel()
	c.connectDevice()
	evidence, cut := c.newestCut(ctx, c.gateway(turn))
	return c.readCut(r, cut, evidence, result) == nil
}

// suspectExpiry has the stream ask g for its newest round. One question serves all its requests.
func (s *Stream) suspectExpiry(g *gateway) {
	select {
	case s.suspicions <- g:
	default:
	}
}

// findExpiries asks those questions, a few a second at most, until ctx ends.
func (s *Stream) findExpiries(ctx context.Context) {
	for {
		select {
		case g := <-s.suspicions:
			s.endExpired(s.client.newestCut(ctx, g))
			pause(ctx, reviewEvery/2)
		case <-ctx.Done():
			return
		}
	}
}

// endExpired finishes the requests that wait for a retry, and that this round shows to have expired.
func (s *Stream) endExpired(evidence *round, cut []*pb.ShardCut) {
	if evidence == nil {
		return
	}
	s.judging.Lock()
	defer s.judging.Unlock()
	var suspects []*slot
	s.mu.Lock()
	for _, p := range s.slots {
		if p.inUse && !p.inFlight() && p.mayHaveExpired() && p.deadline <= evidence.Round() {
			suspects = append(suspects, p)
		}
	}
	s.mu.Unlock()
	for _, p := range suspects {
		if s.client.readCut(&p.request, cut, evidence, &s.result) == nil {
			s.finish(p)
		}
	}
}
