package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

func TestBeatsSaveEntriesAndCostAProofLittle(t *testing.T) {
	t.Parallel()
	for _, link := range []time.Duration{100 * time.Microsecond, 15 * time.Millisecond} {
		// A spend comes every 5 ms. It returns the entries of each round, and the longest wait for a proof.
		play := func(prompt bool) (entries uint64, longest time.Duration) {
			n := newNetwork(t, 1)
			n.Latency = simloop.Span{Min: link, Max: link}
			n.Hook = func(p *simloop.Packet) {
				if m, ok := p.Message.(*wire.Submit); ok {
					p.Message = &wire.Submit{Tags: m.Tags, Prompt: prompt, Bulk: m.Bulk}
				}
			}
			offer := func() (all []*request) {
				for end := n.Elapsed() + 2*n.Network.RoundLength; n.Elapsed() < end; n.Run(5 * time.Millisecond) {
					all = append(all, n.submit(n.fresh(1)...)...)
				}
				return all
			}
			offer()
			ledger := n.replica(n.leader(0)).ledger
			before, all := ledger.End(), offer()
			entries = (ledger.End() - before) / 2
			for _, q := range n.expect(wire.Bound, all) {
				longest = max(longest, q.ended-q.began)
			}
			return entries, longest
		}
		eager, soonest := play(true)
		entries, longest := play(false)
		t.Logf("links of %v: %d entries a round and a wait of %v, against %d and %v", link, entries, longest, eager, soonest)
		if entries > 9 || eager < 50 || longest > soonest+15*time.Millisecond {
			t.Fail()
		}
	}
}
