package client

import (
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/test/bubble"
)

func TestAnUnprovenExpiryIsRecentAndOfTheStatesShard(t *testing.T) {
	s := newStory()
	const century = 100 * 365 * 24 * time.Hour
	for name, c := range map[string]struct {
		shard  uint32
		maxAge time.Duration
		want   Outcome
	}{
		"recent":        {0, century, Expired},
		"too old":       {0, -century, Unknown},
		"no such shard": {999, century, Unknown},
	} {
		bubble.Run(t, name, func(t *testing.T) {
			client := s.client(t, &pb.Answer{
				Outcome: pb.Outcome_OUTCOME_EXPIRED, Checkpoint: s.Rounds[1].Checkpoint().Append(nil),
				Acceptance: &pb.Acceptance{Shard: c.shard, Index: 5, Deadline: 1}, Failure: &pb.Failure{Cut: pb.EncodeCut(s.Rounds[1].Cut)},
			})
			client.options.MaxAge = c.maxAge
			if r, _ := client.Spend(t.Context(), s.mine); r.Outcome != c.want {
				t.Fatalf("got %v: %s", r.Outcome, r.Reason)
			}
		})
	}
}
