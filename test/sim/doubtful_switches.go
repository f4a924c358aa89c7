package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/sys/disk"
)

// DoubtfulSwitches changes every node's program soon after a seat was restored, beside two liars or two seats that die
// then. Rounds must go on if `upgrade switch` would have counted that seat.
const DoubtfulSwitches = 101 * themeSeeds

func init() {
	addStory(DoubtfulSwitches, story{plan: (*plan).planDoubtfulSwitch, guarded: true, archived: true, assents: true})
}

func (p *plan) planDoubtfulSwitch(seed uint64) {
	p.mode, p.replicas, p.stormTime = either(seed%3 == 0, third, rolling), 3, 20*time.Second+switchLimit
	p.certifyDelay = min(p.certifyDelay, 1500*time.Millisecond)
	p.story = func(r *run) {
		seat := r.certifiers()[r.plan.restored]
		r.later(r.between(4*time.Second, 6*time.Second), func() {
			backup := either(r.Chance(0.5), seat.Disk.Clone(), disk.NewMem())
			r.later(r.between(time.Second, 5*time.Second), func() {
				r.injected("restored-before-a-switch", seat)
				r.swapDisk(seat, backup, 0)
				seat.guard.copied = true
				r.later(r.between(300*time.Millisecond, 5*time.Second), func() { r.switchBeside(seat) })
			})
		})
	}
}

func (r *run) switchBeside(restored *machine) {
	r.raise(r.plan.stormTime, &r.storm.widespread)
	dead := []*machine{oneOf(r.Rand(), r.replicas(r.anyShard())...)}
	if r.plan.mode == rolling {
		dead = append(dead, r.honestSeats()[:2]...)
	}
	gate := restored.life.node.(*rollback.Gate)
	counted, ready := gate.Continuity() != nil, restored.life.status.Ready && gate.Held() == ""
	r.injected("switch-beside-a-restored-seat", dead, counted)
	r.partPrograms()
	for _, m := range r.machines {
		if slices.Contains(dead, m) {
			r.stop(m, true, r.plan.stormTime)
		} else {
			r.leave(m, r.between(0, 300*time.Millisecond))
		}
	}
	before := r.rounds.number()
	r.later(switchLimit, func() {
		switch held := r.rounds.issued <= before+1; {
		case held && counted:
			r.failf("switch-held", "the new program has not gone on from round %d, though %s had recovered", before, restored)
		case held && ready:
			r.saw("switches-held-by-a-ready-seat")
		case !held:
			r.saw("switches")
		}
	})
}
