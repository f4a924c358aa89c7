package fresh

import (
	"math"
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// A follower learns that an entry is marked after its client does, and a replica that is cut off may
// never learn it. So a replica's word that an unspent state is not pending holds only as far as it has
// read the log, and its answer says how far that is. The seats' answers to a poll say how far the shard
// has accepted spends. Five seats note each mark, so any five of one generation that name nothing beyond
// the replica's log will do, and one that names too much is left out. Otherwise a replica is asked again, and waits
// until it has read that far.
//
// That needs no leader. If the rest of the log is lost with most of the replicas, the wait ends
// once rounds have passed the last deadline there. A state that is spent or pending waits for none of this.

// NoIndex is beyond every log.
const NoIndex = math.MaxUint64

// takeExtents keeps what a seat first says of the marks of a poll's shards. It may come after the poll is confirmed.
func (c *Polls) takeExtents(seat int, m *wire.PollAnswer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.find(m.Poll); p != nil && p.extents[seat] == nil && len(m.Extents) == len(p.Shards) {
		p.extents[seat], p.extentsIn[seat] = m.Extents, m.Generation
	}
}

// Covers reports whether five seats show that a log, up to its end, holds every spend that its shard accepted before some polls,
// and that a round has not decided. If not, it returns the least that could do, whatever the seats that have
// yet to answer say. So two liars cannot raise that.
func (c *Polls) Covers(polls []*Poll, shard uint16, end, round uint64) (covered bool, least uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	least = NoIndex
	for _, generation := range appendGenerations(make([]uint64, 0, proof.CommitteeSize), polls) {
		low, enough := fifthExtent(polls, generation, shard, round)
		if enough != NoIndex && end >= enough {
			return true, 0
		}
		least = min(least, low)
	}
	for _, p := range polls {
		p.disputed = true
	}
	return false, least
}

// appendGenerations lists those that seats have answered in, and zero for a seat that has not answered.
func appendGenerations(generations []uint64, polls []*Poll) []uint64 {
	for _, p := range polls {
		for _, generation := range p.extentsIn {
			if !slices.Contains(generations, generation) {
				generations = append(generations, generation)
			}
		}
	}
	return generations
}

// fifthExtent returns the index that satisfies five seats of a generation: at best, once all have answered, and as it stands.
func fifthExtent(polls []*Poll, generation uint64, shard uint16, round uint64) (atBest, asItStands uint64) {
	var low, high [proof.CommitteeSize]uint64
	for seat := range low {
		low[seat], high[seat] = NoIndex, NoIndex
	}
	for _, p := range polls {
		column := slices.Index(p.Shards, shard)
		if column < 0 { // the shard has been split since
			continue
		}
		for seat, extents := range p.extents {
			switch {
			case extents != nil && p.extentsIn[seat] == generation:
				index := extents[column].Undecided(round)
				low[seat], high[seat] = min(low[seat], index), min(high[seat], index)
			case extents == nil && (p.tree == nil || p.asked[seat]):
				low[seat] = 0
			}
		}
	}
	slices.Sort(low[:])
	slices.Sort(high[:])
	return low[proof.Quorum-1], high[proof.Quorum-1]
}
