package flow

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

func TestALoadIsOrdinaryIfTheOtherShardsGetAsMuchThrough(t *testing.T) {
	const own, offered = 5000, 20_000
	for name, c := range map[string]struct {
		shards, each int // each other one adds so many leaves a second
		length       time.Duration
		stride       uint64 // between the rounds that are applied
		want         bool
	}{
		"they carry as much":         {3, offered, time.Second, 1, true},
		"they do in short rounds":    {3, offered, 250 * ms, 1, true},
		"it is offered twice theirs": {3, offered / 2, time.Second, 1, false},
		"it is the only shard":       {1, 0, time.Second, 1, false},
		"it has passed over rounds":  {3, offered, time.Second, 2, false},
	} {
		g := new(Gauges)
		round := chain.Block{Header: proof.Header{Leaves: 1e9}, Cut: make(proof.Cut, c.shards)}
		for range 8 {
			h, perSecond := &round.Header, int(time.Second/c.length)
			h.Round, h.Time, h.Leaves = h.Round+c.stride, h.Time+c.length.Milliseconds(), h.Leaves+uint64((own+(c.shards-1)*c.each)/perSecond)
			g.NoteOthers(round, own/perSecond)
		}
		leader := NewController(Limits{}, c.length, g, start)
		if leader.demand.note(offered, start); leader.Ordinary(start) != c.want {
			t.Errorf("%s: ordinary is %v", name, !c.want)
		}
	}
}
