package hugeheap

import (
	"context"

	"golang.org/x/sys/unix"
)

// Warm touches up to so many bytes of free memory, gives them back, and returns how many that was.
//
// A virtual machine gets each page from its host at the first touch, which takes about 40 times as long as any
// later one. The kernel hands out the pages that it got back last, so a heap that grows afterwards is spared that.
// Warm stops once half of the machine's memory is in use, so it never pushes anything out.
func Warm(ctx context.Context, bytes int64) (touched int64) {
	if rationed() {
		return 0
	}
	for ; touched+blockBytes <= bytes && ctx.Err() == nil && halfFree(); touched += blockBytes {
		block, err := unix.Mmap(-1, 0, blockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		if err != nil {
			break
		}
		defer unix.Munmap(block) //nolint:errcheck // it fails only for a block that is not mapped
		_ = unix.Madvise(block, unix.MADV_HUGEPAGE)
		for at, page := 0, unix.Getpagesize(); at < blockBytes; at += page {
			block[at] = 1
		}
	}
	return touched
}

func halfFree() bool {
	var machine unix.Sysinfo_t
	return unix.Sysinfo(&machine) == nil && machine.Freeram > machine.Totalram/2
}
