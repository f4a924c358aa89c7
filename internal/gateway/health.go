package gateway

import (
	"cmp"
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// health keeps what each node last said about itself.
type health struct {
	mu      sync.Mutex
	reports map[string]*report
}

type report struct {
	wire.Status
	node   roster.Node
	at     instant // zero after a broken connection
	breaks uint64  // how often its connection has broken
}

func (r *report) up() bool { return r.at != 0 && clock()-r.at < downAfter }

// target is a replica as a destination. If two differ in anything but refusing,
// what was sent to the first may never be answered.
type target struct {
	name     string // empty if there is none
	term     uint64
	breaks   uint64
	refusing wire.Reason
}

func (r *report) target() target { return target{r.node.Name, r.Term, r.breaks, r.Refusing} }

func newHealth() *health { return &health{reports: map[string]*report{}} }

func (h *health) report(from roster.Node, status wire.Status) {
	h.mu.Lock()
	defer h.mu.Unlock()
	r := h.reports[from.Name]
	if r == nil {
		r = &report{}
		h.reports[from.Name] = r
	}
	r.Status, r.node, r.at = status, from, clock()
}

func (h *health) lose(name string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r := h.reports[name]; r != nil {
		r.at = 0
		r.breaks++
	}
}

// live returns copies of the reports of the nodes that are up and that keep chooses.
func (h *health) live(keep func(*report) bool) []report {
	h.mu.Lock()
	defer h.mu.Unlock()
	var reports []report
	for _, r := range h.reports {
		if keep(r) && r.up() {
			reports = append(reports, *r)
		}
	}
	return reports
}

// replicas returns a shard's replicas that are up, best to read from first.
func (h *health) replicas(shard uint16) []report {
	reports := h.live(func(r *report) bool { return r.node.Role == roster.Aggregator && r.node.Shard == shard })
	slices.SortFunc(reports, func(a, b report) int {
		order := cmp.Or(trueFirst(a.Ready, b.Ready), trueFirst(a.Leader, b.Leader), cmp.Compare(b.Term, a.Term))
		if !a.Ready && !b.Ready {
			order = cmp.Or(cmp.Compare(b.Round, a.Round), order)
		}
		return cmp.Or(order, cmp.Compare(a.node.Index, b.node.Index))
	})
	return reports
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

// leader returns the replica that claims to lead in the highest term.
func (h *health) leader(shard uint16) (leader target) {
	for _, r := range h.replicas(shard) {
		if r.Leader && (leader.name == "" || r.Term > leader.term) {
			leader = r.target()
		}
	}
	return leader
}

// reader returns the replica to send lookups to.
func (h *health) reader(shard uint16) target {
	if replicas := h.replicas(shard); len(replicas) > 0 {
		return replicas[0].target()
	}
	return target{}
}

// ahead names the replicas and certifiers that have applied a later round than this.
func (h *health) ahead(round uint64) []string {
	var names []string
	for _, r := range h.live(func(r *report) bool { return r.node.Role != roster.Gateway && r.Round > round }) {
		names = append(names, r.node.Name)
	}
	slices.Sort(names)
	return names
}
