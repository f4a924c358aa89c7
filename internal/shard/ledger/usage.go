package ledger

import "keelstone.example/keelstone/internal/shard/forecast"

// Usage returns what the replica holds and has room for. It reports false unless the tree is loaded.
func (l *Ledger) Usage() (forecast.Usage, bool) {
	if !l.Loaded() {
		return forecast.Usage{}, false
	}
	free, err := l.env.FS.Free()
	return forecast.Usage{Cut: l.applied.Cut, TreeBytes: l.tree.MemoryBytes(), FreeDisk: free}, err == nil
}
