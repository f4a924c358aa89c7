package hugeheap

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"unsafe"
)

// flagsAt returns the kernel's flags for the mapping that holds an address.
func flagsAt(t *testing.T, address uintptr) string {
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	var inside bool
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x ", &from, &to); err == nil {
			inside = from <= address && address < to
		} else if flags, ok := strings.CutPrefix(line, "VmFlags:"); ok && inside {
			return flags
		}
	}
	return ""
}

// Reserve leans on how the runtime places its heap, so this is what would notice a Go release that changes it.
func TestLaterAllocationsLandInAdvisedMemory(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	if rationed() {
		t.Skip("address space is rationed")
	}
	Reserve()
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil || usage.Maxrss > 512<<10 {
		t.Fatalf("reserving made %d KiB resident: %v", usage.Maxrss, err)
	}
	blocks := make([][]byte, 64)
	for i := range blocks {
		blocks[i] = make([]byte, 1<<20)
	}
	if flags := flagsAt(t, uintptr(unsafe.Pointer(&blocks[len(blocks)-1][0]))); !strings.Contains(flags, " hg") {
		t.Fatalf("the heap grew into a mapping with the flags%s", flags)
	}
}
