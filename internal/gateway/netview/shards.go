package netview

import (
	"cmp"
	"slices"
	"sync/atomic"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// A gateway of a wide network gets thousands of statuses a second. So the reports are
// also kept by shard, and the work that one status causes does not grow with the network.

// ShardReports is those of one shard's replicas.
type ShardReports struct {
	replicas []*Report     // in the roster's order, under the lock of Nodes
	changes  atomic.Uint64 // counts the news that must not wait for a sweep
}

// Changes counts the news of the shard that could change a route.
func (s *ShardReports) Changes() uint64 { return s.changes.Load() }

// add needs the lock.
func (n *Nodes) add(node roster.Node) *Report {
	r := &Report{Node: node}
	n.reports[node.Name], n.all = r, append(n.all, r)
	if isCertifier(r) {
		n.seats = append(n.seats, r)
	}
	if node.Role == roster.Aggregator {
		s := n.shardLocked(node.Shard)
		s.replicas = append(s.replicas, r)
		slices.SortFunc(s.replicas, func(a, b *Report) int { return cmp.Compare(a.Node.Index, b.Node.Index) })
	}
	return r
}

// changed needs the lock.
func (n *Nodes) changed(r *Report) {
	if r.Node.Role == roster.Aggregator {
		n.shards[r.Node.Shard].changes.Add(1)
	}
}

// Shard returns the reports of a shard, which stay up to date.
func (n *Nodes) Shard(shard uint16) *ShardReports {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.shardLocked(shard)
}

func (n *Nodes) shardLocked(shard uint16) *ShardReports {
	if n.shards[shard] == nil {
		n.shards[shard] = new(ShardReports)
	}
	return n.shards[shard]
}

// AppendLive appends a shard's replicas that are up, or none if it cannot be reached.
func (n *Nodes) AppendLive(dst []Report, s *ShardReports) []Report {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := n.clock.Elapsed()
	// Each end dials its own connections, so a firewall can drop all that a gateway sends and nothing that it is sent.
	answers := func(r *Report) bool {
		return r.up(now) && (r.unansweredSince == 0 || now-r.unansweredSince < unreachableAfter)
	}
	if !slices.ContainsFunc(s.replicas, answers) {
		return dst
	}
	for _, r := range s.replicas {
		if r.up(now) {
			dst = append(dst, *r)
		}
	}
	return dst
}
