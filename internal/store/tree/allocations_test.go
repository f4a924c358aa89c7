package tree

import (
	"sync"
	"testing"
)

// allocations counts those of one call of f. AllocsPerRun counts every goroutine's, the runtime's too, and
// rounds its mean down. So over many calls a few strays count for nothing, and one in each call for one.
func allocations(f func()) float64 { return testing.AllocsPerRun(100, f) }

var escaped []byte

func TestAStrayAllocationIsNotCountedAndARegularOneIs(t *testing.T) {
	allocate := func() { escaped = make([]byte, 64) }
	calls := 0
	besideAStray := func() {
		if calls++; calls == 2 { // the first only warms up
			var other sync.WaitGroup
			other.Go(allocate)
			other.Wait()
		}
	}
	if stray, regular := allocations(besideAStray), allocations(allocate); stray != 0 || regular != 1 {
		t.Errorf("a stray counts for %v, and one in each call for %v", stray, regular)
	}
}
