package bench

import (
	"context"
	"slices"
	"time"

	"keelstone.example/keelstone/proof"
)

// maxShardSeconds bounds a run's seconds times its shards. Each such tally takes
// about 10 KB, so a longer run keeps only the whole network's figures.
const maxShardSeconds = 1 << 15

// Shard is the states that one shard owned when the run began: those whose IDs
// start with a byte from First to Last.
type Shard struct {
	Number uint16 `json:"shard"`
	First  uint8  `json:"first"`
	Last   uint8  `json:"last"`
}

// ShardFigures describe one shard's fresh spends.
type ShardFigures struct {
	Shard
	Figures
}

// awaitShards asks until a gateway knows the shards. One that has just started does not, until it has seen a round.
func awaitShards(ctx context.Context, t target) (proof.Cut, error) {
	const patience, askEvery = 30 * time.Second, 100 * time.Millisecond
	for giveUp := time.Now().Add(patience); ; time.Sleep(askEvery) {
		cut, err := t.Shards(ctx)
		if err == nil || ctx.Err() != nil || time.Now().After(giveUp) {
			return cut, err
		}
	}
}

// divide makes the report keep each shard's fresh spends apart too. A spend is
// placed by its ID, as an answer names no shard unless the spend was accepted.
func (r *Report) divide(cut proof.Cut) {
	if len(r.Seconds)*len(cut) > maxShardSeconds {
		return
	}
	for _, s := range cut {
		r.Shards = append(r.Shards, Shard{s.Shard, s.First, s.Last})
	}
	for i := range r.Seconds {
		r.Seconds[i].Shards = make([]Tally, len(cut))
	}
}

// shardOf returns the place in Shards of the one that owns a subtree, or -1.
func (r *Report) shardOf(subtree uint8) int {
	return slices.IndexFunc(r.Shards, func(s Shard) bool { return s.First <= subtree && subtree <= s.Last })
}

// byShard returns each shard's figures for seconds from to to-1.
func (r *Report) byShard(from, to int) []ShardFigures {
	var all []ShardFigures
	for place, shard := range r.Shards {
		var tallies []*Tally
		for i := from; i < to; i++ {
			tallies = append(tallies, &r.Seconds[i].Shards[place])
		}
		all = append(all, ShardFigures{shard, figuresOf(tallies...)})
	}
	return all
}

// commonShards returns the reports' shards, or none if a split came between their starts.
func commonShards(reports []*Report) []Shard {
	for _, r := range reports {
		if !slices.Equal(r.Shards, reports[0].Shards) {
			return nil
		}
	}
	return reports[0].Shards
}
