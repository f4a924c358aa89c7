package node

import (
	"context"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/ops/rollback"
)

const longSleep = rollback.LongSleep

// sleepWatch counts the times that the whole process has stood still, or its clock has jumped, for
// longSleep. It looks from a goroutine of its own too, so a loop that waits for its disk does not count.
type sleepWatch struct {
	mu      sync.Mutex
	looked  time.Time
	wakings uint64
}

func watchSleep(life context.Context) *sleepWatch {
	w := &sleepWatch{looked: time.Now()}
	go func() {
		for range loop.Ticks(life, longSleep/20) {
			w.count()
		}
	}()
	return w
}

// count is rollback.Config.Wakings.
func (w *sleepWatch) count() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if mayHaveSlept(now.Sub(w.looked), now.Round(0).Sub(w.looked.Round(0))) {
		w.wakings++
	}
	w.looked = now
	return w.wakings
}

// mayHaveSlept takes what has passed on each clock. A step of the wall clock alone counts, though time synchronisation
// makes one too, as it is all that a virtual machine may see of its return to a snapshot.
// See journal/bugs/clock-step-stops-a-running-network.md.
func mayHaveSlept(monotonic, wall time.Duration) bool { return max(monotonic, wall) >= longSleep }
