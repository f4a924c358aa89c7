package shardlog

import (
	"bytes"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
)

// Raft follows whoever speaks as a leader. So a replica takes a leader's messages only from a peer
// that has shown its mandate for that term. The request for votes carries it, and so does each
// heartbeat, for a follower that missed the election or has been restarted since.

// mandates has the last that each peer has shown, without the grants that this replica cannot verify.
type mandates [roster.MaxReplicas]fence.Mandate

func (l *Log) mandated(peer int, term uint64) bool { return l.mandates[peer].Claim.Term == term }

// authorised reports whether a signal is one that any peer may send, or its sender owns the term.
func (l *Log) authorised(peer int, s *Signal) bool {
	if s.Type != pb.MsgHeartbeat && s.Type != pb.MsgSnap {
		return true
	}
	t := s.Mandate
	shown := t != nil && t.Claim.Term == s.Term && t.Claim.Owner() == l.names[peer]
	if shown && !l.mandated(peer, s.Term) && t.Attested(l.env.Network.ID, l.rosterWithCommittee()) {
		l.mandates[peer] = t.Verified(l.env.Network.ID, l.rosterWithCommittee())
	}
	return l.mandated(peer, s.Term)
}

// rosterWithCommittee is the roster, in which each seat's key in the newest committee counts as a former one. A replica
// that has missed a rotation takes no roster that names a new certifier, but it still learns the handovers.
func (l *Log) rosterWithCommittee() *roster.Roster {
	if l.config.Committee == nil {
		return l.env.Roster()
	}
	nodes, committee := l.env.Roster(), l.config.Committee()
	unlisted := func(n roster.Node) bool {
		return n.Role == roster.Certifier && !bytes.Equal(n.Key, committee[n.Index][:])
	}
	if !slices.ContainsFunc(nodes.Certifiers(), unlisted) {
		return nodes
	}
	nodes = nodes.Next()
	for i := range nodes.Nodes {
		if n := &nodes.Nodes[i]; unlisted(*n) {
			n.FormerKeys = append(n.FormerKeys, committee[n.Index][:])
		}
	}
	return nodes
}

// reviewMandate ends a term whose grants a new roster has no keys for. A restarted follower might never follow it.
func (l *Log) reviewMandate() {
	if l.leading != nil && !l.leading.mandate.Granted(l.env.Network.ID, l.env.Roster()) {
		l.stepDown("the roster has dropped a key that granted the term")
	}
}
