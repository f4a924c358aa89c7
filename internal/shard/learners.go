package shard

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// This file is what a replica does for its shard's learners, and for the seats that judge them.

const (
	// copyRate is the leaves that a replica gives its learners in a second, which is 180 MB, or 200 million in 80 s. A shard
	// that is being repaired has lost a replica, so each spend waits for this one's disk and link. No client waits for the copy.
	copyRate = 2_500_000
	// maxCopyQueue is well over what honest learners ask for at once.
	maxCopyQueue = time.Second
)

// serveLeaves paces a learner's copy. Any other peer may be needed for a majority, and gets its pages at once.
func (r *Replica) serveLeaves(from roster.Node, m *wire.LeavesRequest) {
	serve := func() { r.prover.ServeLeaves(from, m, r.children.Released()) }
	now := r.env.Elapsed()
	switch wait := max(r.copyBooked-now, 0); {
	case from.Role != roster.Learner:
		serve()
	case wait < maxCopyQueue:
		r.copyBooked = now + wait + time.Duration(wire.PageSize(m.Halvings))*time.Second/copyRate
		r.env.After(wait, serve)
	}
}

func (r *Replica) holding() wire.Holding {
	h := wire.Holding{Tree: r.hasTree()}
	h.First, h.Archived = r.LogReach()
	return h
}

// succeeded reports whether a learner is to take this replica's place. It then leaves the lead to others, if they can have it.
func (r *Replica) succeeded() bool {
	self, _ := roster.ParseName(r.env.Name)
	learner, listed := r.env.Roster().Node(roster.LearnerName(r.shard, self.Index))
	return listed && !learner.Removed()
}

// closed reports whether that is imminent, so that nobody would follow it.
func (r *Replica) closed() bool {
	self, _ := roster.ParseName(r.env.Name)
	return r.env.Roster().Closed(r.shard, self.Index)
}
