package netview

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/beat"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

const (
	// DownAfter this long without a status, a node is down.
	DownAfter = 1500 * time.Millisecond
	// A shard is unreachable after this long without an answer to a poll, which waits behind a gateway's other messages.
	unreachableAfter = 2 * DownAfter
	// shareLife is how long a share that is not repeated holds.
	shareLife = time.Second
)

// Nodes keeps what each node last said about itself. It is safe for concurrent use.
type Nodes struct {
	clock      Clock
	mu         sync.Mutex
	reports    map[string]*Report
	all, seats []*Report // the same, and the certifiers'
	shards     map[uint16]*ShardReports
	site       site
	beats      map[string]beat.Grid // of the leaders that keep any: see beats.go
}

// Report is a node's last status.
type Report struct {
	wire.Status
	Node   roster.Node
	at     Instant // zero after a broken connection
	Breaks uint64  // how often its connection has broken

	unansweredSince Instant // the first poll since its last answer, or zero

	certified, possible polls // of the rounds that it has, and of those that it cannot rule out: see touch.go

	share      uint16 // see Share
	shareUntil Instant
}

func (r *Report) up(now Instant) bool { return r.at != 0 && now-r.at < DownAfter }

// report takes a status, and returns whether it could change a route.
func (n *Nodes) report(from roster.Node, s wire.Status) (news bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	r, now := n.reports[from.Name], n.clock.Elapsed()
	if r == nil {
		r = n.add(from)
	}
	if !r.up(now) {
		r.unansweredSince = 0
	}
	if news = !r.up(now) || r.Ready != s.Ready || r.Round != s.Round || r.Leader != s.Leader || r.Term != s.Term || r.CatchingUp != s.CatchingUp; news {
		n.changed(r)
	}
	r.Status, r.Node, r.at = s, from, now
	return news
}

func (n *Nodes) lose(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if r := n.reports[name]; r != nil {
		r.at = 0
		r.Breaks++
		n.changed(r)
	}
}

// Live returns copies of the reports of the nodes that are up and that keep chooses, in no order.
func (n *Nodes) Live(keep func(*Report) bool) []Report {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := n.clock.Elapsed()
	return n.copies(func(r *Report) bool { return keep(r) && r.up(now) })
}

// copies needs the lock. Reports are large, and are listed for each message, so it chooses first and copies once.
func (n *Nodes) copies(keep func(*Report) bool) []Report {
	kept := make([]*Report, 0, 64)
	for _, r := range n.all {
		if keep(r) {
			kept = append(kept, r)
		}
	}
	reports := make([]Report, len(kept))
	for i, r := range kept {
		reports[i] = *r
	}
	return reports
}

// TrueFirst orders true before false.
func TrueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// LeaderOf returns the replica that claims to lead in the highest term, or the zero Report.
func LeaderOf(replicas []Report) (leader Report) {
	for _, r := range replicas {
		if r.Leader && (!leader.Leader || r.Term > leader.Term) {
			leader = r
		}
	}
	return leader
}

// Leader names a shard's leader, if it has one, and says why that takes no new spends.
func (n *Nodes) Leader(shard uint16) (name string, refusing wire.Reason) {
	leader := LeaderOf(n.AppendLive(make([]Report, 0, roster.MaxReplicas), n.Shard(shard)))
	return leader.Node.Name, leader.Refusing
}

// Archives returns the replicas to ask about a round: those that have applied
// it first, then those in this site and, to spare the leaders, followers before them. Equals are shuffled.
func (n *Nodes) Archives(round uint64, keep func(roster.Node) bool) []Report {
	replicas := n.Live(func(r *Report) bool { return r.Node.Role == roster.Aggregator && keep(r.Node) })
	rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	slices.SortStableFunc(replicas, func(a, b Report) int {
		return cmp.Or(TrueFirst(a.Round >= round, b.Round >= round), TrueFirst(a.Ready, b.Ready),
			TrueFirst(n.site.has(a.Node), n.site.has(b.Node)), TrueFirst(!a.Leader, !b.Leader))
	})
	return replicas
}

// ahead names the replicas and certifiers that have applied a later round than this.
func (n *Nodes) ahead(round uint64) []string {
	var names []string
	for _, r := range n.Live(func(r *Report) bool { return r.Node.Role.KeepsRounds() && r.Round > round }) {
		names = append(names, r.Node.Name)
	}
	slices.Sort(names)
	return names
}

func (n *Nodes) noteShare(name string, parts uint16) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if r := n.reports[name]; r != nil {
		r.share, r.shareUntil = min(parts, wire.WholeShare), n.clock.Elapsed()+shareLife
		n.changed(r)
	}
}

// Share returns the parts of wire.WholeShare of new spends that a leader wants refused.
func (r *Report) Share(now Instant) uint16 {
	if now >= r.shareUntil {
		return 0
	}
	return r.share
}
