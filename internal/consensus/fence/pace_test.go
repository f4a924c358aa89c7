package fence

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
)

func TestAVotersMarksDoNotGrowWithTheShards(t *testing.T) {
	for shards, want := range map[int]int{1: 200, 12: 200, 48: 52} {
		w, marks := simloop.New(1, simloop.Options{Shards: shards}), 0
		w.AddStub(roster.CertifierName(0), func(roster.Node, any) { marks++ })
		m := newMarker(w.AddStub(roster.AggregatorName(0, 0), nil).Env, Claim{Term: 1}, 1000)
		for index := range uint64(1000) {
			m.Commit(index + 1)
			w.Run(time.Millisecond)
		}
		if marks < want || marks > want+markBurst {
			t.Errorf("one of %d shards sent %d marks in a second, want %d", shards, marks, want)
		}
	}
}
