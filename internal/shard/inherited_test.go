package shard

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

func TestASeatIsSentTheInheritedEntriesThatItLacksUnasked(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	old, sent := n.leader(0), map[string]int{}
	lacks := map[string]bool{roster.CertifierName(0): true, roster.CertifierName(1): true, roster.CertifierName(2): true}
	n.Hook = func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *wire.SlicePart:
			p.Drop = p.From.Name == old
		case *wire.Ahead:
			if p.Drop = p.From.Name == old && lacks[p.To.Name]; p.From.Name != old {
				sent[p.To.Name]++
			}
		case *wire.SliceNeed:
			p.Drop = len(m.Entries) > 0
		}
	}
	const entries = 3
	spends := n.fresh(entries)
	for _, spend := range spends {
		n.await("it is marked", n.submit(spend), marked)
	}
	n.Node(old).Kill()
	n.until("another leads", func() bool { return n.leader(0) != old && n.leader(0) != "" })
	n.expect(wire.Bound, n.submit(spends...))
	for _, seat := range n.Roster.Certifiers() {
		want := 1 // no seat knows that the last was marked
		if lacks[seat.Name] {
			want = entries
		}
		if sent[seat.Name] != want {
			t.Errorf("%s was sent %d entries, and lacked %d", seat.Name, sent[seat.Name], want)
		}
	}
}
