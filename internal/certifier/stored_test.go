package certifier

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/loop"
)

// A round that was only learned, or written, would make copies of all seven seats at a power cut.
func TestARoundIsReportedAsSyncedOnlyOnceItOutlastsAPowerCut(t *testing.T) {
	r := newRig(t, Config{})
	n, reported := r.Node(subject), uint64(0)
	r.subject().store.onSynced = func(round uint64) {
		image := n.Disk.Clone()
		image.Crash(r.Rand())
		if stored, known := StoredRound(loop.Env{FS: image, Log: n.Env.Log}); stored != round || !known {
			t.Errorf("it reports round %d, and a power cut leaves round %d (%v)", round, stored, known)
		}
		reported = round
	}
	for range 3 {
		r.prepareAndLock()
		r.send(sequencer, r.certified())
	}
	if reported < 2 {
		t.Errorf("after three rounds it has reported round %d", reported)
	}
}
