package wire

import (
	"runtime"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// latestOf returns the head of a Latest whose handovers are any CBOR values.
func latestOf(t testing.TB, handovers []any) []byte {
	body, err := cbor.Marshal(map[string]any{"Handovers": handovers})
	if err != nil {
		t.Fatal(err)
	}
	return append([]byte{Version, specOf(&Latest{}).kind}, body...)
}

// A null takes one byte, and decodes to a whole zero struct.
func TestASmallMessageFromACertifierCannotTakeMuchMemory(t *testing.T) {
	nested := make([]any, 1000)
	for i := range nested {
		nested[i] = map[string]any{"checkpoint": map[string]any{"certificate": map[string]any{"votes": make([]any, 2000)}}}
	}
	for name, handovers := range map[string][]any{"one long list": make([]any, 100_000), "many short lists": nested} {
		head := latestOf(t, handovers)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Decode(roster.Certifier, head, nil)
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; err == nil || took > 1<<20 {
			t.Errorf("%s: %d bytes took %d, with error %v", name, len(head), took, err)
		}
	}
}

func TestTheLargestHonestAnswerOfACertifierDecodes(t *testing.T) {
	votes := make([]proof.Vote, proof.CommitteeSize)
	m := &Latest{Handovers: make([]proof.Handover, 1000), Round: chain.Round{
		Block: chain.Block{Cut: proof.EvenCut(proof.Subtrees), Roots: proof.EmptyRoots(), Frontier: make([]proof.Hash, 64)},
	}}
	for i := range m.Handovers {
		m.Handovers[i].Votes = votes
	}
	head, _, err := Encode(m)
	if err == nil {
		_, err = Decode(roster.Certifier, head, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestACertifierMayNotAskForOldRounds(t *testing.T) {
	head, _, _ := Encode(&RoundsRequest{Count: MaxRounds})
	if _, err := Decode(roster.Certifier, head, nil); err == nil {
		t.Fatal("it could take all of a replica's reads of history")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(latestOf(f, make([]any, 3)))
	f.Add([]byte{Version, specOf(&Latest{}).kind, 0x9f, 0xff})
	f.Fuzz(func(t *testing.T, head []byte) {
		m, err := Decode(roster.Certifier, head, nil)
		if err != nil {
			return
		}
		if _, _, err := Encode(m); err != nil {
			t.Fatal(err)
		}
	})
}
