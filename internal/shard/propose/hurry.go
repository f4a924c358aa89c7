package propose

import (
	"math"
	"time"

	"keelstone.example/keelstone/internal/shard/flow"
)

// A spend is accepted only once its step is attested, and the schedule leaves up to a round between steps.
// So an extra one is taken for a client that waits for its acceptance, and in a shard that has time to spare.
const (
	hurryGap = 80 * time.Millisecond
	// mostHurried leaves the rest of a slice's steps to the schedule, however long its round stays open.
	mostHurried = math.MaxUint8 / 2
)

// hurry is the timing of the latest step with spends.
type hurry struct {
	launchedAt time.Duration
	took       time.Duration // to be attested
	finishedAt time.Duration // when a slice last was
}

// hurries reports whether to take a step that the schedule would put off. s is nil if it would be a slice's first.
func (p *Proposer) hurries(s *slice, next stretch, slot flow.Slot) bool {
	if next.weight == 0 || s != nil && len(s.steps) >= mostHurried || !p.cfg.Awaited(p.ledger.Top().Index) {
		return false
	}
	now, last := p.env.Elapsed(), p.flow.LastStepAt(slot)
	at := max(now, p.hurry.launchedAt+hurryGap)
	for _, unsealed := range p.slices {
		if len(unsealed.flights()) > 0 { // so slow seats get fewer steps
			return false
		}
		if unsealed != s { // it is finished, and a new sequencer can have it opened again only if nothing stands on it
			at = max(at, p.hurry.finishedAt+p.env.Network.RoundLength)
		}
	}
	if last-2*p.hurry.took < at && at < last+hurryGap && slot.Overdue < hurryGap { // the round's last step must not queue behind it
		at = last + hurryGap
	}
	if at > now {
		p.wake(at)
	}
	return at == now
}
