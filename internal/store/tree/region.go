package tree

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// maxHeapRegion is the largest region kept on Go's heap. Larger ones are mapped,
// so that the collector does not let garbage grow in proportion to the tree.
const maxHeapRegion = 32 << 10

// region is an arena that can grow. A mapped one reserves twice the addresses
// it needs, which cost nothing until they are written.
type region struct {
	arena  arena
	mapped bool
}

// reserve makes room for n more bytes. The arena may move.
func (r *region) reserve(n int) {
	if len(r.arena)+n <= cap(r.arena) {
		return
	}
	grown := newRegion(2 * (len(r.arena) + n))
	grown.arena = append(grown.arena, r.arena...)
	r.free()
	*r = grown
}

func newRegion(size int) region {
	if size <= maxHeapRegion {
		return region{arena: make(arena, 0, size)}
	}
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		panic(fmt.Sprintf("tree: out of memory: mapping %d bytes: %v", size, err))
	}
	return region{arena: memory[:0], mapped: true}
}

// truncate shortens the arena and returns the pages past its end to the system.
func (r *region) truncate(n int) {
	page := os.Getpagesize()
	if keep := (n + page - 1) / page * page; r.mapped && keep < len(r.arena) {
		_ = unix.Madvise(r.arena[keep:], unix.MADV_DONTNEED) // on failure they are merely kept
	}
	r.arena = r.arena[:n]
}

func (r *region) free() {
	if r.mapped {
		if err := unix.Munmap(r.arena[:cap(r.arena)]); err != nil {
			panic(fmt.Sprintf("tree: unmapping a subtree: %v", err))
		}
	}
	*r = region{}
}
