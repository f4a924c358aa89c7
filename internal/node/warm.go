package node

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/hugeheap"
)

// maxWarm is twice what a seat's heap grows by in the first seconds of a peak load. Files take some of it first.
const maxWarm = 2 << 30

// warmed is set by the first node of a process.
var warmed atomic.Bool

// warmMemory spares a node's first load the first touch of its machine's memory. A capped
// aggregator has no room for that. journal/trimming-the-calm-wait.md has the figures.
func (n *node) warmMemory(ctx context.Context) {
	bytes := bytesToWarm(n.folder.Self(), n.rosters.current().Servers(), usableMemory())
	if bytes == 0 || n.folder.Self().Role.HoldsShard() && n.settings.MemoryCap > 0 || warmed.Swap(true) {
		return
	}
	began := time.Now()
	touched := hugeheap.Warm(ctx, bytes)
	n.log.Info("warmed the machine's memory", "mib", touched>>20, "took", time.Since(began))
}

// bytesToWarm shares an eighth of a machine's memory among its nodes. A trial on one machine warms none.
func bytesToWarm(self roster.Node, servers []roster.Node, memory int64) int64 {
	here := 0
	for _, n := range servers {
		if hostOf(n) == hostOf(self) {
			here++
		}
	}
	if here == len(servers) || net.ParseIP(hostOf(self)).IsLoopback() {
		return 0
	}
	return min(memory/8/int64(max(here, 1)), maxWarm)
}
