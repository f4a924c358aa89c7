package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/sys/disk"
)

// In these stories, replicas are replaced while they run on behind a cut, with two honest seats and a second face of each liar. Once
// the other side has certified a round, the restored seat comes back among them, with its old roster. They must certify nothing.

// oldSide is the nodes behind that cut.
type oldSide struct {
	*run
	before *roster.Roster
	nodes  map[*simloop.Node]bool
}

func (p *plan) planOldSide(story func(*oldSide)) {
	p.mode, p.replicas, p.roundLength, p.certifyDelay = third, 3, 500*time.Millisecond, 0
	p.stormTime = fence.Silence(p.roundLength) + 22*time.Second
	p.story = func(r *run) { r.later(r.between(4*time.Second, 5*time.Second), func() { story(r.cutOldSide()) }) }
}

func (r *run) cutOldSide() *oldSide {
	s := &oldSide{run: r, before: r.Roster, nodes: map[*simloop.Node]bool{}}
	s.add(r.honestSeats()[:2]...)
	for _, liar := range r.machinesWhere(func(m *machine) bool { return r.lies(m.Node) }) {
		face := r.addFace(liar, twin, s.before)
		s.nodes[face.Node], face.Disk = true, liar.Disk.Clone()
		face.Restart()
		r.lasting(r.plan.stormTime, face.Crash)
	}
	r.disrupt(r.plan.stormTime, func(p *simloop.Packet) { p.Drop = s.nodes[p.From] != s.nodes[p.To] })
	return s
}

func (s *oldSide) add(group ...*machine) {
	for _, m := range group {
		s.nodes[m.Node], m.Roster = true, s.before
		s.lasting(s.plan.stormTime, func() { m.Roster = nil })
	}
}

// restoreOnce backs some machines up now, and brings them back on the old side once the other has got so far.
func (s *oldSide) restoreOnce(far func() bool, group ...*machine) {
	var backups []*disk.Mem
	for _, m := range group {
		backups = append(backups, m.Disk.Clone())
	}
	var watch func()
	watch = func() {
		if !far() {
			s.later(superviseEvery, watch)
			return
		}
		s.injected("restored-behind-the-cut", group)
		for i, m := range group {
			if s.swapDisk(m, backups[i], 0); m.certifies() {
				m.doubt = new(doubt)
			}
		}
		s.add(group...)
	}
	watch()
}

// giveUpReplicas is the theme GivenUpReplicas. Every shard is recovered.
func (s *oldSide) giveUpReplicas() {
	o := s.operator
	o.shards, o.crashes = s.Roster.Shards(), maxOperatorCrashes
	s.add(s.machinesWhere(func(m *machine) bool { return !m.certifies() })...)
	o.begin(destroyed)
	restored := s.certifiers()[s.plan.restored:][:1]
	if s.inTheme(ForgottenRecoveries) {
		restored = s.machinesWhere(func(m *machine) bool { return m.certifies() && !s.lies(m.Node) && !s.nodes[m.Node] })
	}
	s.restoreOnce(func() bool { return o.stage == idle }, restored...)
}

// moveHolder is the theme MovedHolders. One holder misses the move of another, and the third is restored with the seat.
func (s *oldSide) moveHolder() {
	inFlight := s.rounds.number() + 1
	s.moveHolderUntil(func() bool { return s.rounds.issued > inFlight })
}

func (s *oldSide) moveHolderUntil(far func() bool) {
	replicas := s.some(s.plan.replicas, s.replicas(0))
	s.add(replicas[0], replicas[1])
	s.succeed(replicas[1], s.before)
	s.restoreOnce(far, s.certifiers()[s.plan.restored], replicas[2])
}

// forgetGrowth is the theme ForgottenGrowths. One replica misses its shard's growth. The other two are restored with
// all three honest seats, a few rounds later. So every node of the old roster answers.
func (s *oldSide) forgetGrowth() {
	replicas := s.some(s.plan.replicas, s.replicas(0))
	if replicas[0] == s.sequencer() { // its open ballot would get five locks, which the checks take for a fork
		slices.Reverse(replicas)
	}
	s.add(replicas[0])
	seats := s.machinesWhere(func(m *machine) bool { return m.certifies() && !s.lies(m.Node) && !s.nodes[m.Node] })
	s.injected("shard-grown", 0)
	newcomers, rounds := s.Grow(0), oneOf[uint64](s.Rand(), 1, 5)
	for _, id := range newcomers {
		m := s.addMachine(id)
		m.leaves = s.plan.genesis
		s.holdDown(m, 0)
	}
	var last uint64
	s.restoreOnce(func() bool {
		if slices.ContainsFunc(s.replicas(0)[s.plan.replicas:], func(m *machine) bool { return !m.ready() }) { // or the only copies are lost
			last = s.rounds.number() + rounds
		}
		return s.rounds.issued > last
	}, append(seats, replicas[1:]...)...)
}
