package vitals

import (
	"maps"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// falseSliceMemory is in readings. A leader whose slice is refused loses the lead at once, and would never be seen.
const falseSliceMemory = int(10 * time.Minute / Every)

// falsehoods numbers what peers have sent that did not verify. Like a metric, it belongs to the process.
var falsehoods = struct {
	sync.Mutex
	count  int
	latest map[string]int // by peer
}{latest: map[string]int{}}

// NoteFalse takes a seat's vote or attestation, or a leader's slice, that did not verify.
func NoteFalse(peer string) {
	falsehoods.Lock()
	defer falsehoods.Unlock()
	falsehoods.count++
	falsehoods.latest[peer] = falsehoods.count
}

// falseSince returns the peers that have been noted after some count, earliest first, and the count now.
func falseSince(count int) (peers []string, now int) {
	falsehoods.Lock()
	defer falsehoods.Unlock()
	latest := falsehoods.latest
	peers = slices.SortedFunc(maps.Keys(latest), func(a, b string) int { return latest[a] - latest[b] })
	return slices.DeleteFunc(peers, func(peer string) bool { return latest[peer] <= count }), falsehoods.count
}

// Falsehoods returns the gauge of those. Of a shard's leaders it names only the
// first, since the false spends that one leaves behind spoil its successor's first slice.
func Falsehoods() Gauge {
	type suspect struct {
		name         string
		readingsLeft int
	}
	suspects := map[uint16]*suspect{}
	_, count := falseSince(0)
	return func() (seen []wire.Symptom) {
		var peers []string
		peers, count = falseSince(count)
		for _, peer := range peers {
			if n, _ := roster.ParseName(peer); n.Role != roster.Aggregator {
				seen = append(seen, wire.Symptom{Kind: wire.FalsePeer, Peer: peer})
			} else if first := suspects[n.Shard]; first == nil || first.name == peer {
				suspects[n.Shard] = &suspect{peer, falseSliceMemory}
			}
		}
		for shard, s := range suspects {
			seen = append(seen, wire.Symptom{Kind: wire.FalsePeer, Peer: s.name})
			if s.readingsLeft--; s.readingsLeft == 0 {
				delete(suspects, shard)
			}
		}
		return seen
	}
}
