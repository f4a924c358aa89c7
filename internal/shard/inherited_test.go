package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

func TestASeatThatLacksOneInheritedEntryIsSentTheLaterOnes(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	old, seat := n.leader(0), roster.CertifierName(0)
	asked, sent := false, map[uint64]bool{}
	n.Hook = func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *wire.SlicePart:
			p.Drop = p.From.Name == old
		case *wire.Ahead:
			if p.Drop = p.From.Name == old; !p.Drop && p.To.Name == seat {
				sent[m.Index] = true
			}
		case *wire.SliceNeed:
			if p.From.Name == seat && len(m.Entries) > 0 {
				p.Drop, p.Message, asked = asked, &wire.SliceNeed{Entries: m.Entries[:1]}, true
			}
		}
	}
	const entries = 3
	for range entries {
		n.await("they are marked", n.submit(n.fresh(2)...), marked)
	}
	n.Node(old).Kill()
	n.until("the seat asks", func() bool { return asked })
	if n.Run(time.Second); len(sent) < entries {
		t.Fatalf("it was sent %d entries of %d", len(sent), entries)
	}
}
