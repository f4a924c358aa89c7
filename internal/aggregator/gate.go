package aggregator

import (
	"cmp"
	"time"

	"keelstone.example/keelstone/internal/wire"
)

const (
	// deadlineRounds is the promise: certified or expired within ten rounds.
	deadlineRounds = 10
	// Admission stops when the oldest waiting entry has this many rounds left.
	safetyRounds = 4

	// costlyWeight is what a bucket that must be read and shown adds to a
	// spend, in ordinary spends. It is the ratio of their witness bytes.
	costlyWeight = 8

	maxBacklog = 1_200_000 // weight that is logged and not yet answered
	maxWaiters = 1_500_000

	// Under a memory cap, what the tree leaves spare pays for the runtime, the
	// caches and the rounds in flight. So the rate falls as the tree nears the
	// cap, and then the replica is full.
	fixedMemory     = 200 << 20
	memoryPerWeight = 900
	minRoom         = 40_000
	// idleMemory is what a replica needs beside its tree and store with nothing in
	// flight and its caches full. With less to spare, it is full.
	idleMemory = 350 << 20
	// The store's memtable gives way to the tree, so as to leave this much spare.
	workingMemory = idleMemory + 110<<20
	// strainPatience is how long memory may stay short with nothing in flight
	// before that counts as full, and no longer as a passing overload.
	strainPatience = 10 * time.Second

	diskReserve = 256 << 20 // for what is already accepted
)

// gate admits no more than can be certified in time.
type gate struct {
	throttle
	backlog int
	waiters int

	shedUntil time.Duration // spends were refused as overloaded just before then
	lookups   throttle      // applies until then

	starvedSince time.Duration // memory has been short, with no backlog; 0 if it is not
}

// closed says why the leader logs no spends at all, or zero if it does.
func (a *leader) closed() wire.Reason {
	switch {
	case !a.r.log.Witnessed() || !a.r.rounds.fresh():
		return wire.NoQuorum
	case a.r.room == 0 || a.r.log.Trouble() != nil || a.starved():
		return wire.Full
	}
	return 0
}

func (a *leader) strained() bool { return a.r.cfg.Strained != nil && a.r.cfg.Strained() }

// starved reports a shortage of memory that waiting will not end.
func (a *leader) starved() bool {
	g, now := &a.gate, a.env.Elapsed()
	if g.backlog > 0 || !a.strained() {
		g.starvedSince = 0
		return false
	}
	g.starvedSince = cmp.Or(g.starvedSince, now)
	return now-g.starvedSince > strainPatience
}

// overloaded reports whether more spends would come too fast or too late.
func (a *leader) overloaded() bool {
	if !a.pastLimits() {
		return false
	}
	a.gate.shedUntil = a.env.Elapsed() + time.Second
	return true
}

// shedsLookups reports whether n lookups must give way to spends.
func (a *leader) shedsLookups(n int) bool {
	g, now := &a.gate, a.env.Elapsed()
	if now >= g.shedUntil {
		return false
	}
	if !g.lookups.allows(now) {
		return true
	}
	g.lookups.charge(n)
	return false
}

func (a *leader) pastLimits() bool {
	// Proofs that wait five rounds need a disk read each, and then never catch up.
	if waiting := a.ledger.prover.deliveries; len(waiting) > 0 && a.env.Elapsed()-waiting[0].since > a.env.Network.RoundLength {
		return true
	}
	if a.lagging() {
		return true
	}
	g := &a.gate
	if !g.allows(a.env.Elapsed()) || g.backlog >= a.r.room || g.waiters >= maxWaiters || a.strained() {
		return true
	}
	for _, e := range a.ledger.tail.entries {
		if len(e.leaves) > 0 && !e.resolved {
			return e.deadline <= a.ledger.round()+safetyRounds
		}
	}
	return false
}

// measureRoom returns the weight of uncertified spends that the replica can
// hold, or zero if it is full.
func (r *Replica) measureRoom() int {
	l := r.ledger
	if !l.loaded() {
		return 0
	}
	memory := l.tree.MemoryBytes() + l.store.MemoryBytes()
	free, err := r.env.FS.Free()
	memoryBytes.Set(float64(memory))
	freeBytes.Set(float64(free))
	room := int64(maxBacklog)
	if limit := r.cfg.MemoryCap; limit > 0 {
		room = min(room, (limit-min(fixedMemory, limit/3)-memory)/memoryPerWeight)
		if limit-memory < min(idleMemory, limit/3) {
			room = 0
		}
	}
	if room < minRoom || err != nil || free < diskReserve || l.upkeep.diskFull {
		return 0
	}
	return int(room)
}
