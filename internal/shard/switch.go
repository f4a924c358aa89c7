package shard

import (
	"time"

	"keelstone.example/keelstone/proof"
)

// usualTime is how many seconds of rounds show the traffic that the last program carried.
const usualTime = 8 * time.Second

// inheritTraffic gives the gauges what no replica of a new program has seen: the usual traffic, and that
// it has just been held up. IDs are hashes, so the shard's share of the leaves is that of the subtrees.
func (r *Replica) inheritTraffic() {
	last, usualRounds := r.rounds.Latest(), r.env.Network.Rounds(usualTime)
	first, err := r.rounds.Get(last.Header.Round - min(last.Header.Round, usualRounds))
	span, born := last.Cut.Of(r.shard)
	if err != nil || !born {
		return
	}
	round := r.env.Network.RoundLength
	took := max(time.Duration(last.Header.Time-first.Header.Time)*time.Millisecond, time.Duration(usualRounds)*round)
	share := (float64(span.Last-span.First) + 1) / proof.Subtrees
	r.gauges.Inherit(share*float64(last.Header.Leaves-first.Header.Leaves)/took.Seconds(), round, r.env.Elapsed())
}
