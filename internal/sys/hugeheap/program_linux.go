package hugeheap

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// A program that has just been installed is refused until the kernel has written it to the disk.
	programTries, programWait = 5, 2 * time.Second
)

// MapProgram puts the program's code and constants in huge pages, which all processes of one file share. A node that
// wakes for a small message runs through hundreds of pages, and would otherwise have to look up each one's address.
// It may take seconds, and does nothing on a kernel that cannot, or where huge pages are turned off.
func MapProgram() {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	maps, _ := os.ReadFile("/proc/self/maps")
	if bytes.Contains(setting, []byte("[never]")) {
		return
	}
	for _, pages := range constantPages(string(maps), reflect.ValueOf(MapProgram).Pointer()) {
		for try := 1; errors.Is(collapse(pages), unix.EAGAIN) && try < programTries; try++ {
			time.Sleep(programWait)
		}
	}
}

// span is a range of addresses.
type span struct{ start, end uintptr }

// constantPages returns the whole huge pages in the read-only mappings of the file that has some code. maps is as in proc_pid_maps(5).
func constantPages(maps string, code uintptr) []span {
	byFile, own := map[string][]span{}, ""
	for line := range strings.Lines(maps) {
		var s span
		var rights, offset, device, inode string
		if _, err := fmt.Sscanf(line, "%x-%x %s %s %s %s", &s.start, &s.end, &rights, &offset, &device, &inode); err != nil || inode == "0" {
			continue
		}
		file := device + " " + inode
		if s.start <= code && code < s.end {
			own = file
		}
		whole := span{(s.start + hugePage - 1) &^ (hugePage - 1), s.end &^ (hugePage - 1)}
		if strings.HasPrefix(rights, "r-") && whole.start < whole.end {
			byFile[file] = append(byFile[file], whole)
		}
	}
	return byFile[own]
}

func collapse(s span) error {
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, s.start, s.end-s.start, unix.MADV_COLLAPSE); errno != 0 {
		return errno
	}
	return nil
}
