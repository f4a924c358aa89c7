package spendbatch

import (
	"bytes"
	"cmp"
	"slices"
	"testing"

	"keelstone.example/keelstone/proof"
)

func mixed() (spends []proof.SignedSpend, b Batch) {
	for i, scheme := range []byte{1, 2, 1, 3, 3, 1} {
		s := proof.SignedSpend{Owner: proof.Owner{scheme, 2}, Source: proof.Hash{byte(i)}, Payload: proof.Hash{2, byte(i)}, LastRound: uint64(i % 3 / 2 * 77)}
		spends, b = append(spends, s), s.Append(b)
	}
	return spends, b
}

func TestABatchOfBothVersionsIsReadBack(t *testing.T) {
	spends, b := mixed()
	if count, whole := b.Count(); count != len(spends) || !whole {
		t.Fatalf("%d spends, whole %v", count, whole)
	}
	for slot, s := range b.All() {
		want := spends[slot]
		if s.StateID() != want.StateID() || s.Payload() != want.Payload || s.LastRound() != cmp.Or(want.LastRound, Forever) {
			t.Errorf("slot %d is %x, want %+v", slot, s, want)
		}
	}
	if count, whole := b[:len(b)-1].Count(); count != len(spends)-1 || whole {
		t.Errorf("cut short: %d spends, whole %v", count, whole)
	}
}

// What a checker reads from a spend must be what the signature was checked over.
func FuzzBatchAgreesWithTheParser(f *testing.F) {
	_, b := mixed()
	f.Add([]byte(b))
	f.Fuzz(func(t *testing.T, data []byte) {
		var joined []byte
		for _, s := range Batch(data).All() {
			joined = append(joined, s...)
			want, err := proof.ParseSignedSpend(s)
			if err != nil {
				continue
			}
			agrees := s.StateID() == want.StateID() && s.Payload() == want.Payload && s.LastRound() == cmp.Or(want.LastRound, Forever)
			if !agrees || !slices.Equal(want.Append(nil), s) {
				t.Errorf("%x parses as %+v", s, want)
			}
		}
		if _, whole := Batch(data).Count(); whole != bytes.Equal(joined, data) {
			t.Errorf("whole is %v, with %d of %d bytes read", whole, len(joined), len(data))
		}
	})
}
