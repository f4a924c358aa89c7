package wire

import (
	"runtime"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

func TestNoPeersSmallMessageTakesMuchMemory(t *testing.T) {
	type object = map[any]any
	bareRoots := slices.Repeat([]any{object{"rOoTs": []byte{}, "padding": make([]byte, 16)}}, 2000)
	for name, c := range map[string]struct {
		sender roster.Role
		into   any
		body   object
	}{
		"a replica's empty handovers": {roster.Aggregator, new(Latest), object{"Handovers": make([]any, 100_000)}},
		"a gateway's":                 {roster.Gateway, new(struct{ Latest Latest }), object{"Latest": object{"Handovers": make([]any, 100_000)}}},
		"numbers for rounds":          {roster.Aggregator, new(Rounds), object{"Rounds": make([]int, 100_000)}},
		"a seat's empty roots":        {roster.Certifier, new(Recent), object{"Rounds": bareRoots}},
		"a list behind a tag":         {roster.Aggregator, new(Latest), object{"Handovers": cbor.Tag{Number: 99, Content: make([]any, 100_000)}}},
	} {
		data, err := cbor.Marshal(c.body)
		if err != nil {
			t.Fatal(err)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err = Unmarshal(c.sender, data, c.into)
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; err == nil || took > 1<<20 {
			t.Errorf("%s: %d bytes took %d, with error %v", name, len(data), took, err)
		}
	}
}

func TestTheDensestHonestMessagesDecode(t *testing.T) {
	thin := chain.Round{Block: chain.Block{Cut: proof.EvenCut(proof.Subtrees)}}
	for _, m := range []any{&Rounds{Rounds: slices.Repeat([]chain.Round{thin}, 200)}, &Recognized{Places: make([]int, 100_000)}} {
		head, _, err := Encode(m)
		if err == nil {
			_, err = Decode(roster.Aggregator, head, nil)
		}
		if err != nil {
			t.Errorf("%T: %v", m, err)
		}
	}
}
