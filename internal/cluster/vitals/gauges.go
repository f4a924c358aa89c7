package vitals

import (
	"context"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

const (
	// A spend waits for several syncs in a row, and passes through several loops.
	slowSync, slowTurn = 100 * time.Millisecond, 150 * time.Millisecond
	hungAfter          = 3 * time.Second
	// leastFree is the room below which leaders and seats take no new spends.
	leastFree = 256 << 20
	// A disk is taken to stay slow for this many readings without a sync.
	syncMemory = 5
	// knockEvery is how many readings pass between two calls to a silent node.
	knockEvery = 3
)

// Disk returns the gauge of the file system that a stopwatch times.
func Disk(fs disk.FS, watch *disk.Stopwatch) Gauge {
	var full, asking atomic.Bool
	var quickest time.Duration
	var unsynced, readings int
	return func() []wire.Symptom {
		if readings++; readings%2 == 1 && asking.CompareAndSwap(false, true) {
			go func() { // a disk that hangs may not say
				defer asking.Store(false)
				free, err := fs.Free()
				full.Store(err == nil && free < leastFree)
			}()
		}
		lap := watch.Lap()
		if unsynced++; lap.Synced || unsynced > syncMemory {
			quickest, unsynced = lap.Quickest, 0
		}
		seen := When(full.Load(), wire.Symptom{Kind: wire.FullDisk})
		switch {
		case !lap.Synced && lap.Waiting >= hungAfter:
			seen = append(seen, wire.Symptom{Kind: wire.HungDisk, Amount: lap.Waiting})
		case quickest >= slowSync:
			seen = append(seen, wire.Symptom{Kind: wire.SlowDisk, Amount: quickest})
		case !lap.Synced && lap.Waiting >= slowSync:
			seen = append(seen, wire.Symptom{Kind: wire.SlowDisk, Amount: lap.Waiting})
		}
		return seen
	}
}

// Loop returns the gauge of how long work waits for its turn. Post runs a function where the node
// works, and may block. A reading that is itself late shows that the whole process had to wait.
func Loop(post func(func())) Gauge {
	var waited atomic.Int64 // by the last function to be posted; negative until it has run
	var posted time.Time
	return func() []wire.Symptom {
		wait := time.Duration(waited.Load())
		if wait < 0 {
			if wait = time.Since(posted); wait >= hungAfter {
				return []wire.Symptom{{Kind: wire.Stuck, Amount: wait}}
			}
			return []wire.Symptom{{Kind: wire.Starved, Amount: wait}}
		}
		posted = time.Now()
		began, late := posted, posted.Sub(posted.Round(Every)).Abs() // see loop.Ticks
		waited.Store(-1)
		go post(func() { waited.Store(int64(late + time.Since(began))) })
		return When(wait >= slowTurn, wire.Symptom{Kind: wire.Starved, Amount: wait})
	}
}

// Absent returns a gateway's gauge of the nodes that send it no status. It calls each now and then, to learn why.
func Absent(ctx context.Context, unheard func() []roster.Node, knock func(context.Context, roster.Node) wire.Knock) Gauge {
	type absence struct {
		readings int
		knocking atomic.Bool
		result   atomic.Value
	}
	var absences map[string]*absence
	return func() (seen []wire.Symptom) {
		before := absences
		absences = map[string]*absence{}
		for _, node := range unheard() {
			a := before[node.Name]
			if a == nil {
				a = new(absence)
			}
			absences[node.Name] = a
			if a.readings++; a.readings%knockEvery == 2 && a.knocking.CompareAndSwap(false, true) {
				// Rosters are swapped on the second, and a peer takes only one such call at a time.
				time.AfterFunc(Every/2, func() {
					defer a.knocking.Store(false)
					a.result.Store(knock(ctx, node))
				})
			}
			result, _ := a.result.Load().(wire.Knock)
			seen = append(seen, wire.Symptom{Kind: wire.SilentPeer, Peer: node.Name, Amount: time.Duration(a.readings) * Every, Detail: result})
		}
		return seen
	}
}
