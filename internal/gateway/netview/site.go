package netview

import (
	"sync/atomic"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// A site can lose its links to the other sites, and keep those to its clients. The others then go
// on certifying, and its gateways cannot. Those still answer probes, and still hear the replicas beside
// them, so each request would wait out an election that never comes. A gateway that is isolated
// therefore takes every shard to be unreachable, which ends its requests, and clients ask another.

// isolatedAfter is how many reviews in a row must find no new status from another site. Each
// of at least five seats there sends one between two reviews. Reviews are counted, and not time,
// so a gateway that was itself stalled blames nobody.
const isolatedAfter = 3

// site is what a gateway knows of where it stands.
type site struct {
	self     atomic.Pointer[roster.Node]
	isolated atomic.Bool
	// Only ReviewSite uses these.
	reviewedAt Instant
	silences   int
}

func (s *site) has(n roster.Node) bool {
	self := s.self.Load()
	return self != nil && self.Near(n)
}

// Near reports whether a node is in the gateway's site.
func (n *Nodes) Near(node roster.Node) bool { return n.site.has(node) }

// ReviewSite takes the gateway's own entry in the roster, and reports whether it is isolated.
// One goroutine calls it, as often as nodes send their statuses.
func (v *View) ReviewSite(self roster.Node) (isolated bool) {
	s := &v.Nodes.site
	s.self.Store(&self)
	since, seatsHere := s.reviewedAt, 0
	s.reviewedAt = v.host.Elapsed()
	s.silences++
	for _, r := range v.Nodes.Live(func(*Report) bool { return self.Site != "" }) {
		switch near := self.Near(r.Node); {
		case near && isCertifier(&r):
			seatsHere++
		case !near && r.at >= since:
			s.silences = 0
		}
	}
	// With three seats here no round is certified elsewhere, so no other gateway could do better.
	isolated = self.Site != "" && s.silences >= isolatedAfter && seatsHere <= proof.CommitteeSize-proof.Quorum
	if s.isolated.Swap(isolated) != isolated && isolated {
		v.log.Warn("no node in another site is heard from, so clients are sent to other gateways", "site", self.Site)
	}
	return isolated
}

// Isolated reports what ReviewSite last did.
func (v *View) Isolated() bool { return v.Nodes.site.isolated.Load() }
