// Package connstest measures how work shares the cores.
package connstest

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// Overtakers starts clients on one core, and returns the most of them that ran
// between two turns of a goroutine that only yields, as a shard's link does.
func Overtakers(t *testing.T, clients int, enter func(i int) (wait func())) int64 {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var ran atomic.Int64
	var all sync.WaitGroup
	start := make(chan struct{})
	for i := range clients {
		all.Go(func() {
			<-start
			enter(i)()
			ran.Add(1)
		})
	}
	close(start)
	var most int64
	for before := int64(0); before < int64(clients) && t.Context().Err() == nil; runtime.Gosched() {
		now := ran.Load()
		most, before = max(most, now-before), now
	}
	all.Wait()
	return most
}
