package admission

import "time"

// spendsPerLookup leaves lookups a fifth of a busy gateway, and whatever spends do not use.
const spendsPerLookup = 4

// mix is the spends and the lookups that were lately admitted. Clients whose spends are refused poll for them, so
// a surge soon has more lookups than spends. Were both refused alike, the polls would take the room that the spends need.
type mix struct{ spends, lookups fading }

func (m *mix) note(now time.Duration, lookup bool, states float64) {
	if lookup {
		m.lookups.add(now, states)
	} else {
		m.spends.add(now, states)
	}
}

// lookupsCrowd reports whether lookups have more than their share.
func (m *mix) lookupsCrowd(now time.Duration) bool {
	return spendsPerLookup*m.lookups.add(now, 0) > m.spends.add(now, 0)
}
