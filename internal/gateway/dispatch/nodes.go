package dispatch

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"keelstone.example/keelstone/internal/cluster/beat"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// Nodes keeps what each node last said about itself. It is safe for concurrent use.
type Nodes struct {
	clock   Clock
	mu      sync.Mutex
	reports map[string]*Report
	site    site
	beats   map[string]beat.Grid // of the leaders that keep any: see gather.go

	answeringUntil atomic.Int64 // an Instant, inquiryWait after any dispatcher last had an inquiry answered
}

// Report is a node's last status.
type Report struct {
	wire.Status
	Node   roster.Node
	at     Instant // zero after a broken connection
	breaks uint64  // how often its connection has broken

	unansweredSince Instant // the first poll since its last answer, or zero

	certified, possible polls // of the rounds that it has, and of those that it cannot rule out: see touch.go

	share      uint16 // see share.go
	shareUntil Instant
}

func (r Report) up(now Instant) bool { return r.at != 0 && now-r.at < downAfter }

// target is a replica as a destination. If two differ, what was sent to the first
// may never be answered.
type target struct {
	name   string // empty if there is none
	term   uint64
	breaks uint64
}

func (r Report) target() target { return target{r.Node.Name, r.Term, r.breaks} }

func (n *Nodes) report(from roster.Node, status wire.Status) {
	n.mu.Lock()
	defer n.mu.Unlock()
	r := n.reports[from.Name]
	if r == nil {
		r = &Report{}
		n.reports[from.Name] = r
	}
	if !r.up(n.clock.Elapsed()) {
		r.unansweredSince = 0
	}
	r.Status, r.Node, r.at = status, from, n.clock.Elapsed()
}

func (n *Nodes) lose(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if r := n.reports[name]; r != nil {
		r.at = 0
		r.breaks++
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
	for _, r := range n.reports {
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

// byShard returns each shard's replicas that are up, in the roster's order. It leaves out a shard that cannot be reached.
func (n *Nodes) byShard() map[uint16][]Report {
	reports := n.Live(func(r *Report) bool { return r.Node.Role == roster.Aggregator })
	slices.SortFunc(reports, func(a, b Report) int {
		return cmp.Or(cmp.Compare(a.Node.Shard, b.Node.Shard), cmp.Compare(a.Node.Index, b.Node.Index))
	})
	shards := map[uint16][]Report{}
	for i := range reports {
		shard := reports[i].Node.Shard
		shards[shard] = reports[i-len(shards[shard]) : i+1 : i+1]
	}
	maps.DeleteFunc(shards, func(_ uint16, replicas []Report) bool { return n.unreachable(replicas) })
	return shards
}

// unreachable reports that a shard's replicas are heard, but that none has answered a poll. Each
// end dials its own connections, so a firewall can drop all that a gateway sends and nothing that it is sent.
func (n *Nodes) unreachable(replicas []Report) bool {
	now := n.clock.Elapsed()
	return !slices.ContainsFunc(replicas, func(r Report) bool { return r.unansweredSince == 0 || now-r.unansweredSince < unreachableAfter })
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// leaderOf returns the replica that claims to lead in the highest term, or the zero Report.
func leaderOf(replicas []Report) (leader Report) {
	for _, r := range replicas {
		if r.Leader && (!leader.Leader || r.Term > leader.Term) {
			leader = r
		}
	}
	return leader
}

// Leader names a shard's leader, if it has one, and says why that takes no new spends.
func (n *Nodes) Leader(shard uint16) (name string, refusing wire.Reason) {
	replicas := n.Live(func(r *Report) bool { return r.Node.Role == roster.Aggregator && r.Node.Shard == shard })
	if n.unreachable(replicas) {
		return "", 0
	}
	leader := leaderOf(replicas)
	return leader.Node.Name, leader.Refusing
}

// Archives returns the replicas to ask about a round: those that have applied
// it first, then those in this site and, to spare the leaders, followers before them. Equals are shuffled.
func (n *Nodes) Archives(round uint64, keep func(roster.Node) bool) []Report {
	replicas := n.Live(func(r *Report) bool { return r.Node.Role == roster.Aggregator && keep(r.Node) })
	rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	slices.SortStableFunc(replicas, func(a, b Report) int {
		return cmp.Or(trueFirst(a.Round >= round, b.Round >= round), trueFirst(a.Ready, b.Ready),
			trueFirst(n.site.has(a.Node), n.site.has(b.Node)), trueFirst(!a.Leader, !b.Leader))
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
