package certifier

import (
	"testing"
	"time"

	"keelstone.example/keelstone/test/known"
)

// It is expected to fail, and is in the known issues. The sequencer says that it waits
// for shard 1, whatever that has offered, and a certifier cannot tell that from a shard that is stuck.
func TestALyingSequencerCannotOutwaitAHold(t *testing.T) {
	r := newRig(t, Config{})
	held := r.heldFor(time.Minute, func() { r.send(shard1, r.dueNote(1)) })
	known.Check(t, held >= time.Minute, "the round that expires the spends gets a vote after %v", held)
}
