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

type pulse struct {
	aliveUntil, lateUntil time.Duration
	machine               string // of its leader
	local                 bool   // that is the sequencer's host, so its pulses show nothing of the links
}

func (p pulses) alive(shard uint16, now time.Duration) bool { return now < p[shard].aliveUntil }

// showsLink reports whether a shard's last pulse came over a link, and the next is not overdue.
func (p pulses) showsLink(shard uint16, now time.Duration) bool {
	return p.alive(shard, now+pulseMemory/2) && !p[shard].local
}

// census sums up the shards that were alive at one time.
type census struct {
	at      time.Duration
	pulses  pulses
	late    int
	leaders map[string]uint8 // by machine
}

// censusEvery keeps the work for a pulse from growing with the shards.
const censusEvery = 50 * time.Millisecond

func (s *Sequencer) census(now time.Duration) *census {
	if c := s.lastCensus; c != nil && now-c.at < censusEvery {
		return c
	}
	c := &census{at: now, pulses: pulses{}, leaders: map[string]uint8{}}
	for shard, p := range s.pulses {
		if now < p.aliveUntil {
			c.pulses[shard] = p
			c.leaders[p.machine]++
		}
		if now < p.lateUntil {
			c.late++
		}
	}
	s.lastCensus = c
	return c
}

// onPulse tells a leader whether most other shards are late. The cause is then
// the committee or the load, and a change of leader would only add to it. It also
// says where their leaders are, so that a machine does not get two while another has none.
func (s *Sequencer) onPulse(from roster.Node, m *wire.Pulse) {
	now, own := s.env.Elapsed(), s.pulses[from.Shard]
	if now >= own.aliveUntil || own.machine != from.Machine() {
		s.lastCensus = nil
	}
	own.aliveUntil, own.machine, own.local = now+pulseMemory, from.Machine(), from.Name == s.env.Name
	if m.Late {
		own.lateUntil = own.aliveUntil
	}
	s.pulses[from.Shard] = own

	all := s.census(now)
	counted, wasCounted := all.pulses[from.Shard]
	late := all.late
	if all.at < counted.lateUntil {
		late--
	}
	others := len(s.latest.Cut) - 1
	answer := &wire.PulseAnswer{Sent: m.Sent, OthersLate: 2*late > others}
	for _, replica := range s.env.Roster().Replicas(from.Shard) {
		answer.Neighbours[replica.Index] = all.leaders[replica.Machine()]
		if wasCounted && counted.machine == replica.Machine() {
			answer.Neighbours[replica.Index]--
		}
	}
	for _, split := range s.env.Roster().Splits {
		if split.Parent == from.Shard {
			answer.Splits = append(answer.Splits, split.Shard)
		}
	}
	s.env.Send(from.Name, answer)
}
