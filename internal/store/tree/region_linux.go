package tree

import "golang.org/x/sys/unix"

// remap moves a mapped arena's pages without copying them, which for a large one would take as much memory again.
func (r *region) remap(size int) error {
	if !r.mapped {
		return r.mapAnew(size)
	}
	memory, err := unix.Mremap(r.arena, size, unix.MREMAP_MAYMOVE)
	if err == nil {
		r.arena = memory
	}
	return err
}

// preferHugePages spares a start most of its page faults. The advice outlasts remap.
func (r *region) preferHugePages() {
	_ = unix.Madvise(r.arena, unix.MADV_HUGEPAGE) // fails if the kernel has none
}
