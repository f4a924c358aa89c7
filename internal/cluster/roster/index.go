package roster

import (
	"cmp"
	"slices"
	"sort"
)

// index finds a roster's entries without reading them all, which nodes do for nearly every
// message. Open makes it, as an opened roster no longer changes. One that is being built has none.
type index struct {
	byName     map[string]int
	order      []int // positions in Nodes, by role, group and number
	candidates []Node
	closing    bool // some learner is
}

func (r *Roster) makeIndex() {
	r.index = &index{byName: make(map[string]int, len(r.Nodes)), order: r.order(), closing: r.anyClosing()}
	for i := range r.Nodes {
		r.index.byName[r.Nodes[i].Name] = i
	}
	r.index.candidates = r.Candidates()
}

// position returns where the named node is in Nodes.
func (r *Roster) position(name string) (int, bool) {
	if r.index != nil {
		i, ok := r.index.byName[name]
		return i, ok
	}
	for i := range r.Nodes {
		if r.Nodes[i].Name == name {
			return i, true
		}
	}
	return 0, false
}

func (r *Roster) order() []int {
	if r.index != nil {
		return r.index.order
	}
	order := make([]int, len(r.Nodes))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int {
		a, b := &r.Nodes[i], &r.Nodes[j]
		return cmp.Or(cmp.Compare(rank(a.Role, a.Shard), rank(b.Role, b.Shard)), cmp.Compare(a.Index, b.Index))
	})
	return order
}

// rank numbers the groups in their order.
func rank(role Role, shard uint16) int { return int(role)<<16 | int(shard) }

// ranked returns a copy of the nodes whose groups' ranks are at least from, and under to.
func (r *Roster) ranked(from, to int) []Node {
	order := r.order()
	start := func(least int) int {
		return sort.Search(len(order), func(i int) bool { n := &r.Nodes[order[i]]; return rank(n.Role, n.Shard) >= least })
	}
	order = order[start(from):start(to)]
	nodes := slices.Grow([]Node(nil), len(order))
	for _, i := range order {
		nodes = append(nodes, r.Nodes[i])
	}
	return nodes
}

func (r *Roster) ofRole(role Role) []Node { return r.ranked(rank(role, 0), rank(role+1, 0)) }

func (r *Roster) ofGroup(role Role, shard uint16) []Node {
	return r.ranked(rank(role, shard), rank(role, shard)+1)
}
