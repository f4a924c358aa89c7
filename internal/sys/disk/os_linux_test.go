package disk

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreeSpaceIsCountedInFragments(t *testing.T) {
	for _, st := range []unix.Statfs_t{{Bavail: 10, Frsize: 4096, Bsize: 1 << 20}, {Bavail: 10, Bsize: 4096}} {
		if got := freeBytes(&st); got != 40960 {
			t.Errorf("fragments of %d and blocks of %d: %d bytes free", st.Frsize, st.Bsize, got)
		}
	}
}
