package reads

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

// A gateway that hears no leader of a shard cannot tell from that whether the shard is down, or only cut off
// from it. Callers should leave only in the second case, and only for a gateway that reaches all that this one
// does: otherwise each gateway could send them away. Nobody need trust a gateway, so its peer's word is not
// enough. The shard's certified cut must have moved too.

// settleTime is long enough for an election, and for the last that a dead shard offered to be certified.
const settleTime = 5 * time.Second

// lostShard is one whose leader the gateway does not hear.
type lostShard struct {
	since clock.Instant
	cut   proof.Position // at the end of settleTime
}

// ReviewReach returns the shards whose spends the gateway can pass on, for its peers, and notes
// whether one of those would serve its callers better. One goroutine calls it, every StatusEvery.
func (s *Service) ReviewReach() (reached []uint16) {
	view, now := s.config.View, clock.Now()
	var serving []uint16 // without this gateway
	var leaderless []uint16
	for _, span := range view.Chain.Tip().Cut {
		leader, _ := view.Nodes.Leader(span.Shard)
		switch lost, known := s.lost[span.Shard]; {
		case leader != "":
			reached = append(reached, span.Shard)
			delete(s.lost, span.Shard)
		case !known:
			s.lost[span.Shard] = lostShard{now, span.Position}
		case now-lost.since < settleTime:
			s.lost[span.Shard] = lostShard{lost.since, span.Position}
		case span.Position != lost.cut:
			serving = append(serving, span.Shard)
		default:
			leaderless = append(leaderless, span.Shard)
		}
	}
	s.leaderless.Store(&leaderless)
	closed := s.config.HonoursNoToken()
	better := view.Nodes.Live(func(peer *netview.Report) bool {
		has := func(shard uint16) bool { return slices.Contains(peer.Shards, shard) }
		lacks := func(shard uint16) bool { return !has(shard) }
		servesMore := peer.Ready && slices.ContainsFunc(serving, has) || closed && len(peer.Shards) > 0
		return peer.Node.Role == roster.Gateway && servesMore && !slices.ContainsFunc(reached, lacks)
	})
	s.outdone.Store(len(better) > 0)
	if closed {
		return nil
	}
	return reached
}
