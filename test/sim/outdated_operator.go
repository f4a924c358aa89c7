package sim

import "time"

// planOutdatedOperator is the theme OutdatedOperators. It begins as ForgottenGrowths does, while the archive is down. The old replicas
// are then lost, and an operator whose folder has gone back too recovers their shard. Only the added ones have the last rounds.
// The run ends with its storm, as two rosters then have one version.
func (p *plan) planOutdatedOperator() {
	p.planOldSide(func(s *oldSide) {
		s.archive.SetDown(true)
		s.forgetGrowth()
		s.recoverOnceRestored()
	})
	p.shards, p.stormTime = 1, p.stormTime+10*time.Second
}

func (s *oldSide) recoverOnceRestored() {
	if !s.nodes[s.certifiers()[s.plan.restored].Node] {
		s.later(superviseEvery, s.recoverOnceRestored)
		return
	}
	s.injected("operator-restored-from-before-the-growth")
	s.stopForGood(s.machinesWhere(func(m *machine) bool { return !s.nodes[m.Node] })...)
	s.machines = s.machinesWhere(func(m *machine) bool { return m.certifies() || s.nodes[m.Node] })
	s.Roster = s.before
	for n := range s.nodes {
		n.Roster = nil
	}
	s.archive.SetDown(false)
	o := s.operator
	s.nodes[o.Node], o.shards, o.crashes = true, []uint16{0}, maxOperatorCrashes
	s.later(s.between(time.Second, 3*time.Second), func() { // by when the restored seats have heard every node
		s.strike(o.shards, destroyed)
		o.begin(destroyed)
	})
}
