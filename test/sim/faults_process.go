package sim

import (
	"reflect"
	"time"

	"keelstone.example/keelstone/internal/shard"
)

// holdDown keeps a machine from restarting for d.
func (r *run) holdDown(m *machine, d time.Duration) {
	m.heldDown++
	r.lasting(d, func() {
		m.heldDown--
		r.After(0, func() {
			if !m.Up() && m.heldDown == 0 && m.Err == nil {
				m.Restart()
			}
		})
	})
}

// stop kills a process, or cuts its machine's power, for d.
func (r *run) stop(m *machine, power bool, d time.Duration) {
	if power {
		m.Crash()
	} else {
		m.Kill()
	}
	r.holdDown(m, d)
}

func (r *run) stopOne() {
	m, power, d := r.victim(), r.Chance(0.5), r.spell()
	r.injected(either(power, "power-loss", "kill"), m, d)
	r.stop(m, power, d)
}

func (r *run) blackout() {
	r.blackoutOf(oneOf(r.Rand(), r.machines, r.machines, r.certifiers(), r.replicas(r.anyShard())))
}

func (r *run) blackoutOf(group []*machine) {
	r.injected(either(len(group) == len(r.machines), "power-loss-everywhere", "power-loss-of-a-group"), group)
	most := r.spell()
	for _, m := range group {
		r.stop(m, true, r.between(0, most))
	}
}

func (r *run) stopThreeCertifiers() {
	group := r.some(3, r.certifiers())
	r.injected("three-certifiers-down", group)
	for _, m := range group {
		r.stop(m, r.Chance(0.5), r.between(2*time.Second, 7*time.Second))
	}
}

// stopShard takes a shard away for over ten rounds, if those go on without it.
func (r *run) stopShard() {
	shard, d := r.anyShard(), 11*max(r.plan.roundLength, r.plan.certifyDelay/3)+r.spell()
	if r.Roster.NoQuorumWithout([]uint16{shard}, nil) || r.Elapsed()+d > r.plan.stormTime {
		return
	}
	r.injected("shard-down-past-deadlines", shard, d)
	if r.Chance(0.4) {
		r.cutOff(d, r.replicas(shard)...)
		return
	}
	for _, m := range r.replicas(shard) {
		r.stop(m, r.Chance(0.5), d)
	}
}

// fuse stops a machine in the middle of a step: before the nth change to its
// disk, or before it sends the nth message of one kind.
type fuse struct {
	kind reflect.Type // nil for the disk
	left int
	blow func()
}

func (f *fuse) onDisk() { f.burn(f.kind == nil) }

func (f *fuse) onSend(message any) { f.burn(reflect.TypeOf(message) == f.kind) }

func (f *fuse) burn(counts bool) {
	if !counts {
		return
	}
	f.left--
	if f.left == 0 {
		f.blow()
	}
}

func (r *run) stopMidStep() { r.arm(r.victim()) }

func (r *run) arm(m *machine) {
	if r.inTheme(RecoveriesBesideDead) { // whose survivors must stay sound
		return
	}
	f := &fuse{left: 1 + r.Rand().IntN(oneOf(r.Rand(), 4, 12, 60))}
	if r.Chance(0.5) {
		f.kind, f.left = reflect.TypeOf(oneOf(r.Rand(), steps...)), 1+r.Rand().IntN(9)
	}
	f.blow = func() {
		m.fuse = nil
		r.injected(either(f.kind == nil, "stop-between-writes", "stop-between-messages"), m, f.kind)
		if r.Chance(0.15) {
			r.blackoutOf(r.machines)
			return
		}
		r.stop(m, r.Chance(0.7), r.spell())
		if r.Chance(0.3) {
			r.arm(m) // during its recovery
		}
	}
	m.fuse = f
}

func (r *run) pause() {
	m, d := r.victim(), r.spell()
	r.injected("pause", m, d)
	m.Pause()
	r.raise(d, &m.troubles)
	r.lasting(d, m.Resume)
}

// slowDown makes some of a machine's jobs wait, so that they finish out of order.
func (r *run) slowDown() {
	m, d := r.victim(), 2*r.spell()
	r.injected("slow-jobs", m, d)
	r.raise(d, &m.slowJobs, &r.storm.widespread)
}

// handOver shuts a leader down cleanly.
func (r *run) handOver() {
	m := r.leader(r.anyShard())
	if m == nil {
		return
	}
	r.injected("clean-shutdown", m)
	l := m.life
	l.After(0, l.node.(*shard.Replica).Yield)
	r.lasting(r.between(0, 2*time.Second), func() {
		if !l.over() {
			r.stop(m, false, r.spell())
		}
	})
}

func (r *run) jumpClock() {
	group := r.some(oneOf(r.Rand(), 1, 1, 2, 4), r.machines)
	jump := oneOf(r.Rand(), -time.Hour, -8*time.Second, 3*time.Second, 8*time.Second, time.Hour)
	r.injected("clock-jump", group, jump)
	d := 2 * r.spell()
	for _, m := range group {
		m.ClockOffset += jump
		r.lasting(d, func() { m.ClockOffset -= jump })
	}
}
