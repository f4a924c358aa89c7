package parallel

import (
	"cmp"
	"runtime"
	"sync/atomic"
)

var cores atomic.Int64 // GOMAXPROCS before the first call of UseThreads

// Cores is how many threads the process runs when it is busy. Size lasting work by it: GOMAXPROCS may be lower for now.
func Cores() int { return cmp.Or(int(cores.Load()), runtime.GOMAXPROCS(0)) }

// UseThreads sets GOMAXPROCS, to Cores at most.
func UseThreads(n int) {
	cores.CompareAndSwap(0, int64(runtime.GOMAXPROCS(0)))
	runtime.GOMAXPROCS(min(n, Cores()))
}
