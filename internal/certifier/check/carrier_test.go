package check

import (
	"testing"

	"keelstone.example/keelstone/internal/certifier/check/carry"
)

func TestCheckedPartsAreKeptWithinTheirBytesAndRounds(t *testing.T) {
	s, part := new(shard), carry.Part{Witness: make([]byte, carriedBytes/4)}
	var rounds []*checked
	for round := range uint64(5) {
		rounds = append(rounds, &checked{Slice: carry.Slice{Round: round}})
		s.remember(rounds[round], part)
	}
	s.remember(rounds[0], part) // a slice with a part missing is of no use
	if len(s.checked) != 3 || s.checked[0].Round != 2 || s.checkedBytes > carriedBytes {
		t.Fatalf("%d slices are kept, in %d bytes", len(s.checked), s.checkedBytes)
	}
	if s.forgetCheckedBefore(4 + carriedRounds); len(s.checked) != 1 {
		t.Fatalf("%d slices are kept, and only the last is recent", len(s.checked))
	}
	if s.forgetCheckedBefore(5 + carriedRounds); s.checkedBytes != 0 {
		t.Fatalf("%d bytes are kept for good", s.checkedBytes)
	}
}
