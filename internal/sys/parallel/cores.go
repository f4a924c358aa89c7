package parallel

import (
	"cmp"
	"runtime"
	"sync/atomic"
)

var cores atomic.Int64 // as of the last CountCores

// Cores is how many threads the process runs when it is busy. Size lasting work by it: GOMAXPROCS may be lower for now.
func Cores() int { return cmp.Or(int(cores.Load()), runtime.GOMAXPROCS(0)) }

// CountCores sets Cores and GOMAXPROCS to a share of the cores that the process may use now.
// The runtime no longer follows those by itself once GOMAXPROCS has been set.
func CountCores(share func(cores int) int) {
	runtime.SetDefaultGOMAXPROCS()
	cores.Store(int64(share(runtime.GOMAXPROCS(0))))
	UseThreads(Cores())
}

// UseThreads sets GOMAXPROCS, to Cores at most. Call CountCores first.
func UseThreads(n int) {
	if n = min(n, Cores()); n != runtime.GOMAXPROCS(0) { // if it is left alone, CountCores need not stop the world
		runtime.GOMAXPROCS(n)
	}
}
