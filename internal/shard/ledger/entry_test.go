package ledger

import (
	"bytes"
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

func FuzzParseEntry(f *testing.F) {
	f.Add(append(NewSpends(7, 1).data, make([]byte, proof.SpendSize)...))
	f.Add(NewSplit(wire.Split{Shard: 3, First: 9}).data)
	f.Add(NewRecord([]byte("record")).data)
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := parseEntry(proof.Position{}, data)
		switch {
		case err != nil || len(data) == 0:
		case e.Split != nil && bytes.Equal(NewSplit(*e.Split).data, data):
		case e.Record != nil && bytes.Equal(NewRecord(e.Record).data, data):
		case len(e.Leaves) > 0 && len(data) == spendsStart+len(e.Leaves)*proof.SpendSize:
		default:
			t.Fatalf("%x parsed as %+v", data, e)
		}
	})
}
