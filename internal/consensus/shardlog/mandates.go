package shardlog

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// Raft follows whoever speaks as a leader. So a replica takes a leader's messages only from a peer
// that has shown its mandate for that term. The request for votes carries it, and so does each
// heartbeat, for a follower that missed the election or has been restarted since.

// mandates has the last that each peer has shown, with only the grants of present keys. A retired key may be in
// anyone's hands, so its grant shows who owns a term, and never which entries were marked.
type mandates [roster.MaxReplicas]fence.Mandate

func (l *Log) mandated(peer int, term uint64) bool { return l.mandates[peer].Claim.Term == term }

// authorised reports whether a signal is one that any peer may send, or its sender owns the term.
func (l *Log) authorised(peer int, s *Signal) bool {
	if s.Type != pb.MsgHeartbeat && s.Type != pb.MsgSnap {
		return true
	}
	t := s.Mandate
	shown := t != nil && t.Claim.Term == s.Term && t.Claim.Owner() == l.names[peer]
	lacksGrants := len(l.mandates[peer].Grants) < proof.Quorum && !l.opened(peer) // the roster may have their keys by now
	if shown && (!l.mandated(peer, s.Term) || lacksGrants) && t.Attested(l.env.Network.ID, l.rosterWithCommittee()) {
		l.mandates[peer] = t.Verified(l.env.Network.ID, l.rosterWithCommittee())
	}
	return l.mandated(peer, s.Term)
}

// rosterWithCommittee is the roster, with each key of the newest committee that is later than any that it lists. A replica
// that has missed a rotation takes no roster that names a new certifier, but it still learns the handovers.
func (l *Log) rosterWithCommittee() *roster.Roster {
	if l.config.Committee == nil {
		return l.env.Roster()
	}
	nodes, committee := l.env.Roster(), l.config.Committee()
	succeeded := func(n roster.Node) bool { // a key that the roster does not list may also be one that it has forgotten
		return !n.Had(committee[n.Index][:]) && n.ForgottenKeys == 0
	}
	for _, n := range nodes.Certifiers() {
		if succeeded(n) {
			nodes = nodes.Next()
			nodes.Rekey(n.Name, committee[n.Index][:])
		}
	}
	return nodes
}

// opened reports whether the log vouches for an entry of a leader's term. It then holds all that earlier terms marked, and needs no grants.
func (l *Log) opened(leader int) bool {
	return l.wal.Last().Term == l.mandates[leader].Claim.Term && l.wal.Vouched()
}

// grantRetired reports whether a key that granted this leader's term is no longer a seat's.
func (l *Log) grantRetired() bool {
	return len(l.leading.mandate.Verified(l.env.Network.ID, l.env.Roster()).Grants) < proof.Quorum
}

// Depose ends a term whose leader has logged what no honest one would, unless it is over.
func (l *Log) Depose(term uint64) {
	switch {
	case l.closed || l.wal.Term() != term || l.leader == nobody:
	case l.leading != nil: // its memory may be bad, and it may have no follower
		l.stepDown("it has logged a false entry")
		l.campaignAfter(l.jittered(restTime)) // any follower goes first
		l.settleLater()
	default:
		l.Challenge()
	}
}

// reviewMandate ends a term whose grants a new roster has no keys for. A restarted follower might never follow it.
func (l *Log) reviewMandate() {
	if l.leading != nil && !l.leading.mandate.Granted(l.env.Network.ID, l.env.Roster()) {
		l.stepDown("the roster has dropped a key that granted the term")
	}
}
