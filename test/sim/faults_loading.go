package sim

import (
	"slices"
	"time"
)

// leaveLogAtLoadingReplica restarts a follower, whose tree then loads slowly. It lets the other
// followers miss some entries, and then stops the leader.
func (r *run) leaveLogAtLoadingReplica() {
	shard := r.anyShard()
	leader := r.leader(shard)
	followers := slices.DeleteFunc(r.replicas(shard), func(m *machine) bool { return m == leader })
	if leader == nil || len(followers) == 0 {
		return
	}
	loading := oneOf(r.Rand(), followers...)
	stored, missed, away := r.between(time.Second, 3*time.Second), r.between(300*time.Millisecond, 2*time.Second), r.between(3*time.Second, 7*time.Second)
	r.raise(stored+missed+r.between(0, away+time.Second), &loading.slowLoad, &r.storm.widespread)
	r.stop(loading, false, 0)
	r.later(stored, func() {
		r.cutOff(missed, slices.DeleteFunc(followers, func(m *machine) bool { return m == loading })...)
	})
	r.later(stored+missed, func() {
		r.injected("log-left-at-a-loading-replica", loading)
		r.stop(leader, r.Chance(0.5), away)
	})
}

// goHoldingLeaves runs a job. If it touched the leaves, it ends only once the machine's slowLoad has.
func (l *life) goHoldingLeaves(work, done func()) {
	var touched bool
	var end func()
	end = func() {
		if touched && l.m.slowLoad > 0 {
			l.After(superviseEvery, end)
		} else if done != nil {
			done()
		}
	}
	l.Loop.Go(func() {
		before := l.m.leafOps.Load()
		work()
		touched = l.m.leafOps.Load() > before
	}, end)
}
