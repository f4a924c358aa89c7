package roster

import (
	"fmt"
	"slices"
)

// A learner is a replica in the making. It copies its shard's tree and log, and is named for the place that it is
// to take: that of a replica, or a new one in a shard that grows. Its role may send nothing that votes,
// acknowledges or signs for the shard, so it counts for nothing until a roster gives its key the replica's name.

// LearnerName names the learner for one place in a shard.
func LearnerName(shard uint16, replica int) string {
	return fmt.Sprintf("learner-%d-%d", shard, replica)
}

// HoldsShard reports whether nodes of the role store a shard's tree and log.
func (r Role) HoldsShard() bool { return r == Aggregator || r == Learner }

// Place names the replica that a learner is to become.
func (n Node) Place() string { return AggregatorName(n.Shard, n.Index) }

// Learners lists every learner by shard, then place.
func (r *Roster) Learners() []Node { return slices.DeleteFunc(r.ofRole(Learner), Node.Removed) }

// LearnersOf lists the learners of a shard by place.
func (r *Roster) LearnersOf(shard uint16) []Node {
	return slices.DeleteFunc(r.ofGroup(Learner, shard), Node.Removed)
}

// Closed reports whether a replica's learner is closing. Its peers and the seats then take nothing from it
// that could add to the shard's log, so it cannot come to hold an entry that the learner lacks.
func (r *Roster) Closed(shard uint16, replica int) bool {
	if r.index != nil && !r.index.closing {
		return false
	}
	learner, _ := r.Node(LearnerName(shard, replica))
	return learner.Closing
}

func (r *Roster) anyClosing() bool {
	return slices.ContainsFunc(r.Nodes, func(n Node) bool { return n.Closing })
}

func (r *Roster) checkLearners() error {
	for _, n := range r.Nodes {
		if (n.Role != Learner || n.Removed()) && !n.Closing {
			continue
		}
		switch replicas := len(r.Replicas(n.Shard)); {
		case n.Role != Learner || n.Removed() || n.Closing && n.Index >= replicas:
			return fmt.Errorf("%s has no replica's place to close", n.Name)
		case replicas == 0 || n.Index >= MaxReplicas:
			return fmt.Errorf("%s is for a place that no shard can have", n.Name)
		}
	}
	return nil
}

// LeaverInTurn moves, among the named node's sources, the replica that it is to succeed, if it is a learner. One that the operator has
// asked to leave comes first, as its shard can best spare it, unless only another is in the learner's site. A silent one comes last.
func (r *Roster) LeaverInTurn(name string, sources []Node) []Node {
	self, _ := r.Node(name)
	at := slices.IndexFunc(sources, func(n Node) bool { return self.Role == Learner && n.Name == self.Place() })
	switch others := Except(sources, self.Place()); {
	case at < 0:
		return sources
	case r.Planned(self.Shard, self.Index) && (self.Near(sources[at]) || !self.Near(sources[0])):
		return slices.Insert(others, 0, sources[at])
	default:
		return append(others, sources[at])
	}
}
