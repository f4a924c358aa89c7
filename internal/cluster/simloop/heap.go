package simloop

import (
	"sync"

	"keelstone.example/keelstone/internal/sys/hugeheap"
)

// A world holds a few megabytes, and makes gigabytes of garbage. The collector runs whenever the heap has
// doubled, so it would run hundreds of times a second, and keep giving the kernel pages that it soon
// wants back. The ballast counts as heap, though nothing touches it. journal/quick-tests.md has the numbers.
var ballast []byte //nolint:unused // it only has to stay alive

var steadyTheHeap = sync.OnceFunc(func() {
	hugeheap.Reserve()
	ballast = make([]byte, 256<<20)
})
