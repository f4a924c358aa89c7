package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/sys/disk"
)

// switchLimit is how long rounds may take to resume once the last node has changed its program.
const switchLimit = 12 * time.Second

// planSwitches is the theme Switches. A site of four is dead, and every other node changes its program,
// three times. They leave at any point of a round, up to seconds apart, and two programs hear nothing of each other.
func (p *plan) planSwitches(seed uint64) {
	p.planColdStart(seed)
	p.story = func(r *run) {
		r.later(r.between(8*time.Second, 10*time.Second), func() { r.switchPrograms(r.killForTheStorm(), 3) })
	}
}

// killForTheStorm kills a site, or beside liars only a replica, and returns the living.
func (r *run) killForTheStorm() []*machine {
	victim := oneOf(r.Rand(), r.replicas(r.anyShard())...)
	r.partPrograms()
	return r.machinesWhere(func(m *machine) bool {
		dies := m == victim || r.plan.mode == rolling && r.siteOf(m.Node) == r.siteOf(victim.Node)
		if dies {
			r.injected("dead-through-a-switch", m)
			r.stop(m, true, r.plan.stormTime)
		}
		return !dies
	})
}

// partPrograms has two programs hear nothing of each other.
func (r *run) partPrograms() {
	r.disrupt(r.plan.stormTime, func(p *simloop.Packet) {
		ends := r.machinesWhere(func(m *machine) bool { return m.Node == p.From || m.Node == p.To })
		p.Drop = p.Drop || len(ends) == 2 && ends[0].guard.program != ends[1].guard.program
	})
}

// leave ends a machine's program, and has the next one start after d with its word.
func (r *run) leave(m *machine, d time.Duration) {
	m.guard.continuity = m.life.node.(*rollback.Gate).Continuity()
	m.guard.program++
	r.stop(m, false, d)
}

func (r *run) switchPrograms(living []*machine, times int) {
	if times == 0 {
		return
	}
	spread := oneOf(r.Rand(), 0, 300*time.Millisecond, 3*time.Second)
	r.injected("switch", spread)
	for _, m := range living {
		r.later(r.between(0, spread), func() { r.leave(m, r.between(0, 300*time.Millisecond)) })
	}
	r.later(spread, func() {
		before := r.rounds.number()
		r.later(switchLimit, func() {
			if r.saw("switches"); r.rounds.issued <= before+1 {
				r.failf("switch-held", "the new program has not gone on from round %d", before)
			}
			r.switchPrograms(living, times-1)
		})
	})
}

// planFalseSwitches is the theme FalseSwitches. Beside a dead site, the nodes start again on old disks
// with their predecessors' word, or on their own after a long sleep. Neither may pass for a switch.
func (p *plan) planFalseSwitches(seed uint64) {
	p.planColdStart(seed)
	p.story = func(r *run) {
		r.later(r.between(8*time.Second, 10*time.Second), func() {
			old := map[*machine]*disk.Mem{}
			for _, m := range r.machines {
				old[m] = m.Disk.Clone()
			}
			oldRound := r.rounds.number()
			r.later(r.between(12*time.Second, 16*time.Second), func() { r.switchFalsely(old, oldRound) })
		})
	}
}

func (r *run) switchFalsely(old map[*machine]*disk.Mem, oldRound uint64) {
	const clearlyBehind = 6 // rounds
	living := r.killForTheStorm()
	swapped := r.Chance(0.5) && !slices.ContainsFunc(living, func(m *machine) bool { return m.life.status.Round < oldRound+clearlyBehind })
	r.injected(either(swapped, "switch-to-old-disks", "switch-after-a-sleep"), living)
	for _, m := range living {
		r.leave(m, either(swapped, 0, rollback.LongSleep+time.Second)+r.between(0, 300*time.Millisecond))
		if own := m.Disk; swapped {
			m.Disk = old[m]
			r.lasting(r.plan.stormTime, func() { // so that the network can heal
				m.Kill()
				m.Disk = own
			})
		}
	}
	r.meddle(r.plan.stormTime, func(p *simloop.Packet) {
		if a, ok := p.Message.(*rollback.Answer); ok && a.Running && r.Roster.IsCandidate(p.From.Name) {
			r.failf("started-too-soon", "%s runs, though a node is silent", p.From.Name)
		}
	})
}
