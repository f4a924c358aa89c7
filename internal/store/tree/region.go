package tree

import (
	"fmt"
	"math/bits"

	"golang.org/x/sys/unix"
)

const (
	// maxHeapRegion is the largest region kept on Go's heap. Larger ones are mapped,
	// so that the collector does not let garbage grow in proportion to the tree.
	maxHeapRegion = 32 << 10
	// minHugeRegion is large enough that the unused part of a huge page does not matter.
	minHugeRegion = 128 * hugePage
	hugePage      = 2 << 20
)

// region is an arena that can grow. A mapped one has up to twice the addresses
// it needs, which cost nothing until they are written.
type region struct {
	arena  arena
	mapped bool
}

// grow makes the arena at least so long. It may move.
func (r *region) grow(least int) {
	if least <= len(r.arena) {
		return
	}
	if least > maxArenaBytes { // Fork, Load and Patch all refuse long before
		panic(ErrFull)
	}
	size := int(min(uint64(1)<<bits.Len(uint(least-1)), maxArenaBytes))
	if size <= maxHeapRegion {
		r.arena = append(make(arena, 0, size), r.arena...)[:size]
	} else if err := r.remap(size); err != nil {
		panic(fmt.Sprintf("tree: out of memory: mapping %d bytes: %v", size, err))
	}
}

// mapAnew copies the arena to a new mapping.
func (r *region) mapAnew(size int) error {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err == nil {
		copy(memory, r.arena)
		r.free()
		*r = region{memory, true}
	}
	return err
}

func (r *region) free() {
	if r.mapped {
		if err := unix.Munmap(r.arena); err != nil {
			panic(fmt.Sprintf("tree: unmapping a subtree: %v", err))
		}
	}
	*r = region{}
}
