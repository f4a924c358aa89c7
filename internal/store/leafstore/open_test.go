package leafstore

import (
	"flag"
	"testing"
)

var openIssues = flag.Bool("open", false, "also run the tests of the known issues, which are expected to fail")

// These are 384M leaves and four times that, scaled down 1,536 times with the bound on memory.
func TestOpenWritesStayLevelOnceTheMemtableStopsGrowing(t *testing.T) {
	if !*openIssues {
		t.Skip("a known issue; -open runs it")
	}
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
