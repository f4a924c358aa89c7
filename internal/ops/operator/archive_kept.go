package operator

import (
	"context"
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// checkKeptCopies refuses to replace a certifier while the archive lacks rounds from before the last
// replacement. Three honest seats keep what it lacks, and a newcomer starts with nothing. So one
// may go at any time, as when its key is stolen, but a few in turn could take every copy with them.
func (o *Operator) checkKeptCopies(ctx context.Context, s *Survey) error {
	handovers := o.verifier.Handovers()
	if o.Roster.Archive == "" || len(handovers) == 0 {
		return nil
	}
	last := handovers[len(handovers)-1].Header
	for _, span := range o.cutOf(ctx, s, last) {
		if !s.archivedUpTo(o.Roster.Replicas(span.Shard), span.Index) {
			return fmt.Errorf("no replica of shard %d says that the archive has reached round %d, in which a certifier was last replaced, "+
				"and each replacement loses a copy of what it lacks: %w", span.Shard, last.Round, errUnarchived)
		}
	}
	return nil
}

// cutOf asks the replicas for a round's cut. If none gives it, the newest will do, since cuts only move forward.
func (o *Operator) cutOf(ctx context.Context, s *Survey, h proof.Header) proof.Cut {
	for _, n := range o.Roster.Aggregators() {
		if !s.Ready[n.Name] {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, 5*time.Second)
		replies, _ := gossip.Consult(asking, o.transport, n, &wire.RoundsRequest{From: h.Round, Count: 1}) // another may answer
		cancel()
		for _, reply := range replies {
			if m, is := reply.(*wire.Rounds); is && len(m.Rounds) > 0 && m.Rounds[0].Header == h && m.Rounds[0].CheckThin() == nil {
				return m.Rounds[0].Cut
			}
		}
	}
	return s.Latest.Cut
}
