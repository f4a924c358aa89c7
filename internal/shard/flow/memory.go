package flow

const (
	// Under a memory cap, what the tree leaves spare pays for the runtime, the
	// caches and the rounds in flight. So the rate falls as the tree nears the
	// cap, and then the replica is full.
	fixedMemory     = 200 << 20
	memoryPerWeight = 900
	minRoom         = 40_000
	maxRoom         = 1_200_000
	// idleMemory is what a replica needs beside its tree and store with nothing in
	// flight and its caches full. With less to spare, it is full.
	idleMemory = 350 << 20
	// The store's memtable gives way to the tree, so as to leave this much spare.
	workingMemory = idleMemory + 110<<20

	diskReserve = 256 << 20 // for what is already accepted
)

// Room returns the weight of uncertified spends that a replica can hold, or zero
// if it is full. used is what its tree and store take of the memory cap, which is
// zero if there is none.
func Room(memoryCap, used, freeDisk int64) int {
	room := int64(maxRoom)
	if memoryCap > 0 {
		room = min(room, (memoryCap-min(fixedMemory, memoryCap/3)-used)/memoryPerWeight)
		if memoryCap-used < min(idleMemory, memoryCap/3) {
			return 0
		}
	}
	if room < minRoom || freeDisk < diskReserve {
		return 0
	}
	return int(room)
}

// MemtableBytes returns what the leaf store may keep in memory beside a tree of this size.
func MemtableBytes(memoryCap, tree int64) int64 {
	return memoryCap - min(workingMemory, memoryCap/2) - tree
}
