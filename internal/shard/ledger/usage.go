package ledger

import "keelstone.example/keelstone/internal/shard/forecast"

// Usage returns what the replica holds and has room for. It reports false unless the tree is loaded.
func (l *Ledger) Usage() (forecast.Usage, bool) {
	if !l.Loaded() {
		return forecast.Usage{}, false
	}
	stats := l.store.Stats()
	free, err := l.env.FS.Free()
	return forecast.Usage{Cut: l.applied.Cut, Leaves: stats.Leaves, TreeBytes: l.tree.MemoryBytes(), StoreBytes: stats.DiskBytes, FreeDisk: free}, err == nil
}
