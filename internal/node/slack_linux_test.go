package node

import (
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnThreadsUsesNoThreadTwice(t *testing.T) {
	var mu sync.Mutex
	seen := map[int]bool{}
	onThreads(20, func() {
		mu.Lock()
		defer mu.Unlock()
		seen[unix.Gettid()] = true
	})
	if len(seen) != 20 {
		t.Errorf("20 calls ran on %d threads", len(seen))
	}
}
