package kept

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/proof"
)

// BenchmarkRound keeps and lets go of a peak round, whose every part refers to each entry of its step.
func BenchmarkRound(b *testing.B) {
	const spends, steps, parts, entries = 150_000, 4, 256, 125 // the last two are for each step
	nodes := &roster.Roster{Archive: "somewhere"}
	k := New(loop.Env{Roster: func() *roster.Roster { return nodes }}, 0)
	batch, refs := make([]byte, spends/steps/entries*proof.SpendSize), make([]byte, spends/steps/parts*wire.RefSize)
	for round := uint64(1); b.Loop(); round++ {
		s := k.Begin(0, round)
		for range steps {
			var step []*Entry
			for range entries {
				step = append(step, k.Entry(batch))
			}
			for range parts {
				s.AddPart(refs, append([]*Entry(nil), step...))
			}
			s.EndStep(attest.Fact{})
		}
		k.Handle(roster.Node{}, &wire.Archived{Round: round})
	}
	if k.bytes != 0 {
		b.Fatalf("%d bytes are still counted", k.bytes)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*spends), "ns/spend")
}
