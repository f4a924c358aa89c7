package roster

import (
	"fmt"
	"slices"
)

// The roster says only where a seat's checkers are. A checker's word counts
// through a licence from its seat's own key, so listing one gives it no say.

// CheckerName names one of a seat's checkers.
func CheckerName(seat, n int) string { return fmt.Sprintf("checker-%d-%d", seat, n) }

// Seat returns the seat that a certifier fills or a checker works for, and -1 for other roles.
func (n Node) Seat() int {
	switch n.Role {
	case Certifier:
		return n.Index
	case Checker:
		return int(n.Shard)
	}
	return -1
}

// NewCheckers lists, without keys or addresses, count checkers for each seat.
func NewCheckers(count int) []Node {
	var nodes []Node
	for seat := range Seats {
		for i := range count {
			nodes = append(nodes, NewNode(Checker, uint16(seat), i))
		}
	}
	return nodes
}

// Checkers lists a seat's checkers by number, removed ones included.
func (r *Roster) Checkers(seat int) []Node {
	return r.ofGroup(Checker, uint16(seat))
}

// ServingCheckers lists those of a seat's checkers that have not been removed.
func (r *Roster) ServingCheckers(seat int) []Node {
	return slices.DeleteFunc(r.Checkers(seat), Node.Removed)
}

// Attesters lists every node that may check slices: the certifiers, then the serving checkers.
func (r *Roster) Attesters() []Node {
	return append(r.Certifiers(), slices.DeleteFunc(r.ofRole(Checker), Node.Removed)...)
}
