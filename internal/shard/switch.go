package shard

import (
	"time"

	"keelstone.example/keelstone/proof"
)

// usualRounds is how many rounds show the traffic that the last program carried.
const usualRounds = 8

// inheritTraffic gives the gauges what no replica of a new program has seen: the usual traffic, and that
// it has just been held up. IDs are hashes, so the shard's share of the leaves is that of the subtrees.
func (r *Replica) inheritTraffic() {
	last := r.rounds.Latest()
	first, err := r.rounds.Get(last.Header.Round - min(last.Header.Round, usualRounds))
	span, born := last.Cut.Of(r.shard)
	if err != nil || !born {
		return
	}
	round := r.env.Network.RoundLength
	took := max(time.Duration(last.Header.Time-first.Header.Time)*time.Millisecond, usualRounds*round)
	share := (float64(span.Last-span.First) + 1) / proof.Subtrees
	r.gauges.Inherit(share*float64(last.Header.Leaves-first.Header.Leaves)/took.Seconds(), round, r.env.Elapsed())
}
