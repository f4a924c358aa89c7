package flow

import "math"

// Under a memory cap, what the tree leaves spare pays for the spends in flight.
// journal/slow-committee.md has the measurements.
const (
	// idleMemory is what a replica needs beside its tree and store with nothing in
	// flight and its caches full. With less to spare, it is full.
	idleMemory = 350 << 20
	// A spend takes a leader 130 bytes for each unit of its weight while it waits in
	// the log, and 500 more while it is in an overlay, as half of them may be. The
	// rest is for the recent rounds and the garbage, which grow with the traffic.
	memoryPerWeight = 420
	minRoom         = 40_000
	maxRoom         = 1_500_000

	// The store's memtable gives way to the tree, since a smaller one only writes more.
	// It first leaves peakMemory spare, which has room for a failed certification at the
	// peak rate. Past a smallMemtable-th of the tree it writes twice as much, and so
	// gives way only to leave workingMemory.
	peakMemory    = idleMemory + maxRoom*memoryPerWeight
	workingMemory = idleMemory + 110<<20
	smallMemtable = 24

	diskReserve = 256 << 20 // for what is already accepted
)

// Room is what a replica can hold of spends that are not certified.
type Room struct {
	// Backlog is the weight of all of them. It is zero if the replica is full.
	Backlog int
	// Overlays is how many of them a leader may have built into rounds. The rest
	// wait in the log, where they cost far less.
	Overlays int
}

// RoomFor returns the room of a replica whose tree and store use so much of the
// memory cap, which is zero if there is none.
func RoomFor(memoryCap, used, freeDisk int64) Room {
	room := Room{Backlog: maxRoom, Overlays: math.MaxInt}
	if memoryCap > 0 {
		spare := SpareMemory(memoryCap, used)
		weight := minRoom + int(max(spare, 0)/memoryPerWeight)
		room = Room{Backlog: min(weight, maxRoom), Overlays: weight / 2}
		if spare < 0 {
			room.Backlog = 0
		}
	}
	if SpareDisk(freeDisk) < 0 {
		room.Backlog = 0
	}
	return room
}

// SpareMemory returns how much more the tree and store may use before the replica is full.
func SpareMemory(memoryCap, used int64) int64 { return memoryCap - used - min(idleMemory, memoryCap/3) }

// SpareDisk returns how much more may be stored before the replica is full.
func SpareDisk(free int64) int64 { return free - diskReserve }

// MemtableBytes returns what the leaf store may keep in memory beside a tree of this size.
func MemtableBytes(memoryCap, tree int64) int64 {
	spare := memoryCap - tree
	return max(spare-peakMemory, min(tree/smallMemtable, spare-min(workingMemory, memoryCap/2)))
}
