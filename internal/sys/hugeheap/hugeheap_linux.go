package hugeheap

import (
	"os"
	"runtime/debug"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	reserveBytes = 4 << 30
	// The runtime clears all of an allocation if any part was used before, so one
	// large block could make the whole reserve resident.
	blockBytes = 16 << 20
)

var once sync.Once

// Reserve asks for huge pages for the heap's next 4 GiB, or a quarter of the
// machine's memory if that is less. It takes address space, not memory. So it
// does nothing where address space is rationed.
func Reserve() { once.Do(reserve) }

// reserve leans on three habits of the runtime. It does not touch new memory that
// holds no pointers, never unmaps its heap, and fills it from the lowest address.
// So the advice outlives the blocks, and covers what is allocated next.
func reserve() {
	var machine unix.Sysinfo_t
	if rationed() || unix.Sysinfo(&machine) != nil {
		return
	}
	memory := uint64(machine.Totalram) * uint64(machine.Unit) //nolint:unconvert // narrower on 32 bits
	blocks := make([][]byte, min(reserveBytes, memory/4)/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
	}
	for _, block := range blocks {
		_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // fails if the kernel has no huge pages
	}
	debug.FreeOSMemory()
}

// rationed reports whether memory counts against a limit even while it is untouched.
func rationed() bool {
	for _, resource := range []int{unix.RLIMIT_DATA, unix.RLIMIT_AS} {
		var limit unix.Rlimit
		if unix.Getrlimit(resource, &limit) != nil || limit.Cur != unix.RLIM_INFINITY {
			return true
		}
	}
	const strict = "2\n"
	overcommit, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	return string(overcommit) == strict
}
