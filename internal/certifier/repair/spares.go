package repair

import (
	"maps"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/planner"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

const (
	// askEvery is short enough to keep the connection.
	askEvery = 2 * time.Second
	aliveFor = 3*askEvery + tickEvery
	// reserveBytes is the room under which a replica refuses spends.
	reserveBytes = 256 << 20
)

// spares is what the machines' services have said.
type spares struct {
	env      loop.Env
	reports  map[string]spare
	failedAt map[string]time.Duration // when a learner on that machine was last given up
	askAt    time.Duration
}

type spare struct {
	at        time.Duration
	offer     roster.Offer // verified, or zero
	version   uint64       // of the roster that it was verified by
	freeBytes uint64
}

func newSpares(env loop.Env) spares {
	return spares{env: env, reports: map[string]spare{}, failedAt: map[string]time.Duration{}}
}

func (s *spares) follow(r *roster.Roster) {
	gone := func(name string) bool { _, listed := r.Machine(name); return !listed }
	maps.DeleteFunc(s.reports, func(name string, _ spare) bool { return gone(name) })
	maps.DeleteFunc(s.failedAt, func(name string, _ time.Duration) bool { return gone(name) })
	s.askAt = min(s.askAt, s.env.Elapsed()+tickEvery) // a step may have used an offer up
}

func (s *spares) noteFailure(machine string) { s.failedAt[machine] = s.env.Elapsed() }

func (s *spares) tick() {
	if now := s.env.Elapsed(); now >= s.askAt {
		s.askAt = now + askEvery
		for _, m := range s.env.Roster().Machines {
			if m.Takes(roster.Aggregator) {
				s.env.Send(m.Service().Name, &wire.MachineQuery{})
			}
		}
	}
}

// take verifies an offer at most once a tick, so that a stolen key cannot keep the loop busy.
func (s *spares) take(from roster.Node, m *wire.MachineReport) {
	last, now := s.reports[from.On], s.env.Elapsed()
	if last.at != 0 && now-last.at < tickEvery/2 {
		return
	}
	report := spare{at: now, version: s.env.Roster().Version, freeBytes: m.FreeBytes}
	if len(m.Offers) > 0 && m.Offers[0].Machine == from.On {
		if o := m.Offers[0]; o == last.offer && report.version == last.version || s.env.Roster().CheckOffer(s.env.Network.ID, o) == nil {
			report.offer = o
		}
	}
	s.reports[from.On] = report
}

// fit reports whether a machine is alive, and has room for so many bytes.
func (s *spares) fit(m roster.Machine, bytes uint64) bool {
	report := s.reports[m.Name]
	return report.at != 0 && s.env.Elapsed()-report.at < aliveFor && report.offer != roster.Offer{} && report.freeBytes >= bytes
}

func (s *spares) offer(m roster.Machine, bytes uint64) (roster.Offer, bool) {
	o := s.reports[m.Name].offer
	return o, s.fit(m, bytes) && o.Serial == m.Serial
}

// leavesOf estimates a shard's leaves by its share of the subtrees, as IDs are hashes.
func (s *Seat) leavesOf(shard uint16) uint64 {
	latest := s.cfg.Latest()
	span, _ := latest.Cut.Of(shard)
	return latest.Header.Leaves / proof.Subtrees * (uint64(span.Last-span.First) + 1)
}

// bytesOf is the least disk on which a new replica of the shard could work: its leaves, and a quarter more to merge them.
func (s *Seat) bytesOf(shard uint16) uint64 {
	return s.leavesOf(shard)*proof.LeafSize*5/4 + reserveBytes
}

// fitSpares lists the machines that could take a place now.
func (s *Seat) fitSpares(shard uint16, index int) []roster.Machine {
	return slices.DeleteFunc(planner.Spares(s.roster, shard, index), func(m roster.Machine) bool { return !s.spares.fit(m, s.bytesOf(shard)) })
}
