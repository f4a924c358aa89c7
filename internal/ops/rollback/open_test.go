package rollback

import (
	"flag"
	"testing"
)

var open = flag.Bool("open", false, "run the tests of open bugs, which are expected to fail")

// The network was copied at round 6, and ran on to round 9. One replica stopped at round 8, and was not put back.
func TestOpenCopiesDoNotGoOnFromAHolderThatStoppedEarly(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
	w := bareCopy(t, 6, "aggregator-0-2")
	w.add(proven, w.latest(8), "aggregator-0-2")
	w.wantSaying(replica, noArchive)
}

// The bucket was out of reach from round 9 on, and the network moved to another. That looks like the newest copy.
func TestOpenCopiesDoNotGoByABucketThatGotNoLaterRound(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
	w := newWorld(t)
	w.useArchive()
	w.addAll(copied, 9)
	w.wantVotes(false, "with no word")
}
