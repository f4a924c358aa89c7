package certifier

import (
	"testing"
	"time"

	"keelstone.example/keelstone/test/known"
)

func TestOpenASeatThatHasMissedRoundsNamesNoDeadlineTooEarly(t *testing.T) {
	r := newRig(t, Config{})
	r.Run(time.Second)
	for range 3 {
		r.advance() // unseen by this seat
	}
	unready := r.dueNote(13)
	unready.KnowsDues, unready.Dues = false, nil
	r.send(shard1, unready)
	r.Run(time.Second)
	last := r.subject().registry.Extent(1).LastDue
	known.Check(t, last >= 13, "it names round %d, though an entry under that mark may be due in round 13", last)
}
