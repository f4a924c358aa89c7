package sequencer

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// pulseMemory is how long a leader's pulse counts.
const pulseMemory = time.Second

// pulses is until when each shard counts as alive, and as late.
type pulses map[uint16]pulse

type pulse struct{ aliveUntil, lateUntil time.Duration }

func (p pulses) alive(shard uint16, now time.Duration) bool { return now < p[shard].aliveUntil }

// onPulse tells a leader whether most other shards are late. The cause is then
// the committee or the load, and a change of leader would only add to it.
func (s *Sequencer) onPulse(from roster.Node, m *wire.Pulse) {
	now, own := s.env.Elapsed(), s.pulses[from.Shard]
	own.aliveUntil = now + pulseMemory
	if m.Late {
		own.lateUntil = own.aliveUntil
	}
	s.pulses[from.Shard] = own

	late := 0
	for shard, p := range s.pulses {
		if shard != from.Shard && now < p.lateUntil {
			late++
		}
	}
	others := len(s.latest.Cut) - 1
	s.env.Send(from.Name, &wire.PulseAnswer{Sent: m.Sent, OthersLate: 2*late > others})
}
