package kept

import (
	"math/bits"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

func TestRoundsAreKeptUntilTheyAreArchivedAndOld(t *testing.T) {
	const newest = 3 * spareRounds / 2
	w := simloop.New(1, simloop.Options{Shards: 2})
	w.Roster.Archive = "somewhere"
	var first uint64
	asker := w.AddStub("aggregator-1-0", func(_ roster.Node, m any) { first = m.(*wire.Recent).Rounds[0].Header.Round })
	k, err := OpenRounds(w.AddStub("certifier-0", nil).Env)
	if err != nil {
		t.Fatal(err)
	}
	for number := uint64(1); number <= newest; number++ {
		k.Add(chain.Round{Block: chain.Block{Header: proof.Header{Round: number}, Frontier: make([]proof.Hash, bits.OnesCount64(number))}})
		if number%roundSpan == 0 {
			w.Run(time.Second)
		}
	}
	for _, c := range []struct {
		shard           uint16
		archived, first uint64
	}{{0, 0, 1}, {1, newest, 1}, {0, 2*roundSpan + 5, 2 * roundSpan}, {0, newest, newest - spareRounds}} {
		for _, replica := range w.Roster.Replicas(c.shard) {
			k.Hear(replica, &wire.Archived{Place: "somewhere", Round: c.archived, Based: true})
		}
		w.Run(time.Second)
		from, _ := w.Roster.Node(asker.Name)
		k.Serve(from, &wire.RoundsRequest{From: 1, Count: 1})
		w.Run(time.Second)
		if first != c.first {
			t.Fatalf("%+v: the first round that is kept is %d", c, first)
		}
	}
}
