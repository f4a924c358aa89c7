package sequencer

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
)

// A last step that misses its round makes about a fifth of a round's spends wait for the next. On machines that are
// paused now and then, most such steps are only a little late. So a round waits longer than it has promised
// for a shard that is usually in time. One that is dead, far or lying is not, and gains little or nothing by this.
const (
	// graceShare of a round is the longest such wait. It is less than the late shard would lose.
	graceShare = 8
	// A shard earns one credit in each round that it is in time for, up to mostCredit. To be late costs lateCost, and it is waited for if some is left.
	lateCost, mostCredit = 3, 12
	// pulseSilence is how lately its leader must have been heard.
	pulseSilence = 400 * time.Millisecond
)

func (s *Sequencer) grace() time.Duration { return min(s.cfg.RoundLength, time.Second) / graceShare }

// lateShards lists those that have made no final offer for the child of parent.
func (s *Sequencer) lateShards(parent chain.Block) (late []uint16) {
	for _, span := range parent.Cut {
		if o := s.offerOn(parent, span); o == nil || !o.Final {
			late = append(late, span.Shard)
		}
	}
	return late
}

// earnsGrace reports whether a late shard is worth more waiting.
func (s *Sequencer) earnsGrace(shard uint16) bool {
	return s.credits[shard] > 0 && s.pulses.alive(shard, s.env.Elapsed()+pulseMemory-pulseSilence)
}

// noteLate takes the shards that were late for a round, as its patience ends.
func (s *Sequencer) noteLate(parent chain.Block, late []uint16) {
	for _, span := range parent.Cut {
		change := 1
		if slices.Contains(late, span.Shard) {
			change = -lateCost
		}
		s.credits[span.Shard] = min(max(s.credits[span.Shard]+change, 0), mostCredit)
	}
}
