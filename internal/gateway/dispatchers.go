package gateway

import (
	"math/rand/v2"
	"runtime"
	"time"

	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
)

// dispatchers share the states, so that all requests about one meet. They have
// nothing else in common, and to the shards they look like as many gateways.
type dispatchers struct {
	all []*dispatcher
}

// coresPerDispatcher is about how many cores of connections keep one dispatcher busy.
const coresPerDispatcher = 4

func (ds *dispatchers) start(g *Gateway, stopped <-chan struct{}) {
	count := min(dispatch.MaxDispatchers, (runtime.GOMAXPROCS(0)+coresPerDispatcher-1)/coresPerDispatcher)
	for index := range count {
		d := newDispatcher(g, uint32(index), rand.Uint32(), stopped)
		ds.all = append(ds.all, d)
		g.background.Go(d.run)
	}
}

// of gives each a range of states, so that one shard's spends fill few messages.
func (ds *dispatchers) of(o *dispatch.Order) *dispatcher {
	return ds.all[int(o.ID[0])*len(ds.all)/proof.Subtrees]
}

// post hands answers to each dispatcher that has one among them.
func (ds *dispatchers) post(b dispatch.Batch) {
	named := b.Addressees()
	for i, d := range ds.all {
		if named[i] {
			d.post(b)
		}
	}
}

// nudge says that the view has changed.
func (ds *dispatchers) nudge() {
	for _, d := range ds.all {
		select {
		case d.nudged <- struct{}{}:
		default:
		}
	}
}

// behind returns how long the oldest answers have waited for their dispatcher.
func (ds *dispatchers) behind(now instant) (longest time.Duration) {
	for _, d := range ds.all {
		if oldest := instant(d.oldest.Load()); oldest != 0 {
			longest = max(longest, now-oldest)
		}
	}
	return longest
}

func (ds *dispatchers) pending() (count int) {
	for _, d := range ds.all {
		count += int(d.pending.Load())
	}
	return count
}
