package certifier

import (
	"testing"
	"time"
)

// It is expected to fail, and is in the known issues. The sequencer says that it waits
// for shard 1, whatever that has offered, and a certifier cannot tell that from a shard that is stuck.
func TestALyingSequencerCannotOutwaitAHold(t *testing.T) {
	r := newRig(t, Config{})
	if held := r.heldFor(time.Minute, func() { r.send(shard1, r.dueNote(1)) }); held < time.Minute {
		t.Skipf("EXPECTED TO FAIL, a lying sequencer: the round that expires the spends gets a vote after %v", held)
	}
	t.Log("NOW PASSES, a lying sequencer. Require it, and delete it from the known issues")
}
