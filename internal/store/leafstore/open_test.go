package leafstore

import (
	"testing"

	"keelstone.example/keelstone/test/known"
)

// These are 384M leaves and four times that, scaled down 1,536 times with the bound on memory.
func TestOpenWritesStayLevelOnceTheMemtableStopsGrowing(t *testing.T) {
	known.Skip(t)
	const rounds, bound = 200, 250_000
	each := func(leaves int) int64 {
		l := load{256, leaves, 1 << 12, func(int) int { return 100 }}
		_, written := l.playWith(t, rounds, Options{MaxMemtable: bound / 128})
		return l.bytesAnInsert(written, 0, rounds)
	}
	if before, after := each(bound), each(4*bound); 100*after > 110*before {
		t.Errorf("an insert wrote %d bytes, and then %d", before, after)
	}
}
