package node

import (
	"github.com/pbnjay/memory"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/cgroup"
)

// keptBytes bounds the attested spends that a checker keeps for the archive, at a
// quarter of its share of the machine's memory, or of its container's. Garbage
// between two collections can take as much again.
func keptBytes(self roster.Node, r *roster.Roster) int {
	neighbours := 0
	for _, n := range r.Servers() {
		if hostOf(n) == hostOf(self) {
			neighbours++
		}
	}
	total := int64(memory.TotalMemory())
	if limit, limited := cgroup.Limit(); limited {
		total = min(total, limit)
	}
	return int(total / int64(4*max(neighbours, 1)))
}
