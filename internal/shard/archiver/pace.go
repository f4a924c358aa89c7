package archiver

import "time"

// A bucket charges for each request. So in a wide network, where many shards each add
// a few leaves a round, every shard makes fewer. A busy shard still writes every round.
const (
	// wideFrom is the number of shards from which a network is wide.
	wideFrom = 8
	// fewLeaves is the size under which a wide network's run waits for more rounds.
	fewLeaves = 256
	// maxGathering bounds that wait. A mirror has 4 s and a round to answer a lookup from a round that closes after it.
	maxGathering = 3 * time.Second
	// maxSweepPeriod bounds how far apart a sweep's passes are put.
	maxSweepPeriod = time.Hour
)

// LeastGathering is how long runs gather in a network that is not wide. Only simulations, which have few shards, raise it.
var LeastGathering time.Duration

// width is 1 for a network that is not wide, and grows with the shards.
func (v view) width() int { return max(1, 2*len(v.round.Cut)/wideFrom) }

// gathering returns how long a small run gathers rounds.
func (v view) gathering() time.Duration {
	if v.width() == 1 {
		return LeastGathering
	}
	return min(time.Duration(v.width())*time.Second, maxGathering)
}

// stride is gathering in rounds.
func (v view) stride() uint64 { return max(1, uint64(v.gathering()/v.env.Network.RoundLength)) }

// due returns the round that the shard's runs should have reached, if they have all up to done. All shards
// end their small runs at the same rounds, so that a mirror waits for them together.
func (v view) due(done uint64) uint64 {
	newest, waiting := v.round.Header.Round, 0
	beat := newest - newest%v.stride()
	if v.now-v.roundAt > 2*v.env.Network.RoundLength { // rounds have stopped
		return newest
	}
	for round := done + 1; round <= newest; round++ {
		count, known := v.counts.get(round)
		if waiting += count; !known || waiting >= fewLeaves {
			return newest
		}
	}
	return beat
}

// passes spaces a sweep's passes, or a small archive would be read again and again by each of many replicas.
type passes struct{ began time.Duration }

// rest returns the time from the end of a pass to the next. It is short if this one took
// long, or found a loss, since an operator who puts that back waits to see it go.
func (p *passes) rest(v view, lost bool) time.Duration {
	rest, w := sweepEvery, v.width()
	if !lost {
		rest = max(rest, p.began+min(time.Duration(w*w*w)*sweepEvery, maxSweepPeriod)-v.now)
	}
	p.began = v.now + rest
	return rest
}
