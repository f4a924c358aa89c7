package shelf

import (
	"slices"
	"testing"
)

func TestAShardThatGoesOnDisplacesOnlyItsOwnItems(t *testing.T) {
	var dropped []int
	s := Shelf[int]{Limit: 5 * overhead, Dropped: func(item int) { dropped = append(dropped, item) }}
	for item := range 8 {
		s.Add(uint16(min(item/2, 1)), item, 0)
	}
	s.Drop(func(shard uint16, item int) bool { return shard == 0 && item == 0 })
	s.Add(1, 8, 0)
	if !slices.Equal(s.Items(), []int{1, 5, 6, 7, 8}) || !slices.Equal(dropped, []int{2, 3, 4, 0}) {
		t.Fatalf("it keeps %v, and has dropped %v", s.Items(), dropped)
	}
}
