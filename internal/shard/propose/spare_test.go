package propose

import "testing"

func TestOnlyThreeLateSeatsBringASixthAndOnlyForAWhile(t *testing.T) {
	var s spare
	for slice := range 200 {
		if s.noteSlice(1 << (slice % 2)); s.left > 0 {
			t.Fatalf("two seats brought a sixth at slice %d", slice)
		}
	}
	if s.noteSlice(1 << 2); s.left == 0 {
		t.Fatal("three brought none")
	}
	for range spareSlices {
		s.noteSlice(0)
	}
	if s.left > 0 {
		t.Fatal("it stays though nobody is late")
	}
}
