package ledger

import (
	"bytes"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

func FuzzParseEntry(f *testing.F) {
	f.Add(append(NewSpends(7, 1).data, make([]byte, proof.SpendSize)...))
	f.Add(NewSplit(wire.Split{Shard: 3, First: 9}).data)
	f.Add(NewRecord([]byte("record")).data)
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := ParseEntry(proof.Position{}, data)
		switch {
		case err != nil || len(data) == 0:
		case e.Split != nil && bytes.Equal(NewSplit(*e.Split).data, data):
		case e.Record != nil && bytes.Equal(NewRecord(e.Record).data, data):
		case len(e.Leaves) > 0 && len(data) == spendsStart+sizeOf(len(e.Leaves), data[spendsStart:]):
		default:
			t.Fatalf("%x parsed as %+v", data, e)
		}
	})
}

// sizeOf returns the length of the first count spends in data.
func sizeOf(count int, data []byte) (size int) {
	for range count {
		if data[size] == proof.SpendVersion2 {
			size += proof.MaxSpendSize - proof.SpendSize
		}
		size += proof.SpendSize
	}
	return size
}

func TestOnlyAnEntryWithASecondVersionSpendIsOfTheNewKind(t *testing.T) {
	e := NewSpends(7, 2)
	for _, c := range []struct {
		spend proof.SignedSpend
		kind  byte
	}{{proof.SignedSpend{Owner: proof.Owner{1}}, kindSpends}, {proof.SignedSpend{Owner: proof.Owner{2}, Payload: proof.Hash{3}}, kindMixed}} {
		e.Add(c.spend.StateID(), c.spend.Append(nil), false)
		read, err := ParseEntry(proof.Position{}, e.data)
		if err != nil || e.data[1] != c.kind || read.Deadline != 7 || !slices.Equal(read.Leaves, e.Leaves) {
			t.Errorf("%x is read as %+v, %v", e.data, read, err)
		}
	}
}
