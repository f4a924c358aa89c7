// Package parallel shares numbered jobs among a few goroutines.
package parallel

import (
	"cmp"
	"sync"
	"sync/atomic"
)

// Run runs jobs 0 to n-1 on up to workers goroutines, the caller's among them. So with
// one worker they run in order, and a simulation replays. Once a job fails no more are
// begun, and the error is that of the lowest-numbered job that failed.
func Run(n, workers int, job func(i int) error) error {
	var next atomic.Int64
	errs := make([]error, n)
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			errs[i] = job(i)
			if errs[i] != nil {
				next.Store(int64(n))
			}
		}
	}
	var wg sync.WaitGroup
	for range min(n, workers) - 1 {
		wg.Go(work)
	}
	work()
	wg.Wait()
	return cmp.Or(errs...)
}
