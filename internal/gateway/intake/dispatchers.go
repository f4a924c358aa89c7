package intake

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
)

// dispatchers share the states, so that all admitted requests about one meet. They have
// nothing else in common, and to the shards they look like as many gateways.
type dispatchers struct {
	all []*dispatcher
}

// coresPerDispatcher is about how many cores of connections keep one dispatcher busy.
const coresPerDispatcher = 4

// of gives each a range of states, so that one shard's spends fill few messages.
// The last has all that were not admitted, so that refusals neither wait for a round's proofs nor hold them up.
func (ds *dispatchers) of(o *dispatch.Order, admitted bool) *dispatcher {
	last := len(ds.all) - 1
	if !admitted {
		return ds.all[last]
	}
	return ds.all[int(o.ID[0])*last/proof.Subtrees]
}

// Post hands answers to each dispatcher that has one among them.
func (in *Intake) Post(b dispatch.Batch) {
	named := b.Addressees()
	for i, d := range in.dispatchers.all {
		if named[i] {
			d.post(b)
		}
	}
}

// PostRecognized hands the answer to an inquiry to its dispatcher. If that has no room, the inquiry times out.
func (in *Intake) PostRecognized(m *wire.Recognized) {
	select {
	case in.dispatchers.all[dispatch.Addressee(m)%len(in.dispatchers.all)].recognized <- m:
	default:
	}
}

// ViewChanged has the dispatchers look again at where their requests should go.
func (in *Intake) ViewChanged() {
	for _, d := range in.dispatchers.all {
		select {
		case d.nudged <- struct{}{}:
		default:
		}
	}
}

// behind returns how long the oldest answer has waited for its dispatcher.
func (ds *dispatchers) behind(now clock.Instant) (answers time.Duration) {
	for _, d := range ds.all {
		if oldest := clock.Instant(d.oldest.Load()); oldest != 0 {
			answers = max(answers, now-oldest)
		}
	}
	return answers
}

// inFlight counts the admitted requests that are pending, and have joined no other.
func (ds *dispatchers) inFlight() (count int) {
	for _, d := range ds.all[:len(ds.all)-1] {
		count += int(d.pending.Load() - d.joiners.Load())
	}
	return count
}

// Pending counts the requests without a final answer.
func (in *Intake) Pending() (count int) {
	for _, d := range in.dispatchers.all {
		count += int(d.pending.Load())
	}
	return count
}
