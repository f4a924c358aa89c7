package aggregator

import (
	"cmp"
	"time"
)

const (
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
