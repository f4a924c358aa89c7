package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/sys/disk"
)

// planResumedSeats is the theme ResumedSeats. A power cut leaves a shard's last accepted spends only on its leader, and
// every seat with no marks. The operators' word is true, and the leader is out of reach just after it.
func (p *plan) planResumedSeats(seed uint64) {
	p.planColdStart(seed)
	p.mode, p.shards, p.stormTime = rolling, 1, 35*time.Second
	p.story = func(r *run) {
		r.later(r.between(8*time.Second, 10*time.Second), func() {
			r.once(func() bool { return r.leader(0) != nil }, r.leaveSpendsOnTheLeader)
		})
	}
}

func (r *run) leaveSpendsOnTheLeader() {
	holder := r.leader(0)
	followers := slices.DeleteFunc(r.replicas(0), func(m *machine) bool { return m == holder })
	r.injected("resumed-seats", holder)
	r.raise(r.plan.stormTime, &r.storm.widespread)
	r.stop(followers[0], true, time.Second)
	r.later(r.between(100*time.Millisecond, 400*time.Millisecond), func() {
		for _, m := range r.machines {
			r.stop(m, true, time.Second)
		}
		emptied := append(r.certifiers(), followers[1])
		for _, m := range emptied {
			r.swapDisk(m, disk.NewMem(), 0)
		}
		r.later(5*time.Second, func() {
			r.cutOff(3*time.Second, holder)
			for _, m := range emptied {
				if _, err := rollback.DeclareLast(m.Disk); err != nil {
					r.failf("no-word", "%s: %v", m, err)
				}
			}
		})
	})
}
