package shardlog

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/proof"
)

// peers lists the other replicas.
func (l *Log) peers() []int {
	peers := make([]int, 0, len(l.names))
	for replica := range l.names {
		if replica != l.self {
			peers = append(peers, replica)
		}
	}
	return peers
}

// fromLeader delivers a heartbeat or an append. That ends a pre-vote, but not a
// claim of a later term, which will depose that leader in any case. Just after
// the leader was lost it proves nothing: it may have been on its way down another connection, or be that late.
func (l *Log) fromLeader(m *pb.Message, mark uint64) {
	e, term := &l.election, m.GetTerm()
	doubted := term == e.doubtTerm && l.env.Elapsed() < e.doubtUntil
	if doubted && e.silence > silenceTicks { // late entries would make this log longer than the candidate's
		l.drain()
		return
	}
	l.deliver(m)
	if term < l.wal.Term() || l.leading != nil {
		return
	}
	if doubted {
		l.forgetLeader()
		return
	}
	e.silence, e.heardAt, e.leaderMark, e.notBefore = 0, l.env.Elapsed(), mark, 0
	l.repair.short = proof.Position{} // a leader holds all that was marked
	if c := e.campaign; c != nil && c.candidacy == nil && c.ping == 0 {
		e.campaign = nil
	}
}

func (l *Log) disconnected(peer int) {
	switch {
	case l.leading != nil:
		l.node.ReportUnreachable(raftID(peer))
	case peer == l.leader:
		l.loseLeader("disconnected")
	}
}

// loseLeader frees this replica to grant pre-votes and to campaign. If it alone
// lost the leader, the others ignore it, and a later heartbeat brings it back.
func (l *Log) loseLeader(why string) {
	l.env.Log.Info("lost the shard's leader", "leader", l.Leader(), "why", why)
	l.forgetLeader()
	l.election.doubtTerm, l.election.doubtUntil = l.wal.Term(), l.env.Elapsed()+doubtTime
	l.election.leaderless = l.env.Elapsed()
	if e := &l.election; e.campaign == nil {
		l.campaignAfter(max(l.stagger(), e.notBefore-l.env.Elapsed()))
	}
}

func (l *Log) forgetLeader() {
	l.step(&pb.Message{Type: pb.MsgForgetLeader.Enum()})
	l.drain()
}

func (l *Log) onPreVote(peer int, s *Signal, m *pb.Message) {
	switch longer := s.position().Compare(l.wal.Last()); {
	case longer < 0:
		l.noteShorterPeer()
	case longer > 0 || l.rank(peer) < l.rank(l.self):
		l.election.betterUntil = l.env.Elapsed() + claimTime
	}
	// A replica that is claiming is ahead of its rival. But one that has asked
	// for votes will not get that of a rival with a longer log.
	if c := l.election.campaign; c != nil && c.candidacy != nil {
		outdone := c.mandate != nil && s.position().Compare(l.wal.Last()) > 0
		if !outdone {
			return
		}
	}
	if !l.goesBefore(replicaOf(m.GetFrom()), s) {
		l.deliver(m)
	}
}

// goesBefore reports whether a peer's pre-vote has crossed with this replica's, which has the same log and a better rank.
// If each granted the other's, both would claim the term and split the seats. It does not hold for
// long, so a replica that cannot win keeps no other from it.
func (l *Log) goesBefore(peer int, s *Signal) bool {
	c := l.election.campaign
	justAsked := c != nil && c.candidacy == nil && c.ping == 0 && c.deadline-l.env.Elapsed() > pollTime/2
	return justAsked && s.Term == l.wal.Term()+1 && s.position() == l.wal.Last() && l.rank(l.self) < l.rank(peer)
}

// onPreVoteAnswer keeps grants from Raft, which would enter the next term unclaimed.
func (l *Log) onPreVoteAnswer(peer int, s *Signal, m *pb.Message) {
	c := l.election.campaign
	askingPeers := c != nil && c.ping == 0
	switch {
	case s.Reject && s.Term > l.wal.Term():
		l.deliver(m)
	case !s.Reject && askingPeers && s.Term == l.wal.Term()+1:
		l.support(peer, len(l.names)/2+1)
	}
}

func (l *Log) onVote(peer int, s *Signal, m *pb.Message) {
	t := s.Mandate
	if t == nil || t.Claim.Term != s.Term || t.Claim.Owner() != l.names[peer] {
		return
	}
	if err := t.Verify(l.env.Network.ID, l.env.Roster(), s.position()); err != nil {
		l.env.Log.Warn("ignoring a request for votes", "from", l.names[peer], "error", err)
		return
	}
	l.mandates[peer] = *t
	if s.Term > l.wal.Term() {
		l.campaignAfter(l.jittered(asideTime))
	}
	m.Context = []byte(forcedVote)
	l.deliver(m)
}

// Challenge takes the lead from a live leader, unless a replica of better rank
// does so first. If this log is short of the marks its campaign fails, but its
// claim has deposed the leader.
func (l *Log) Challenge() {
	term := l.wal.Term()
	l.env.After(l.stagger(), func() {
		if !l.closed && l.wal.Term() == term {
			l.takeOver()
			l.settle()
		}
	})
}

// takeOver starts a campaign although there is a leader.
func (l *Log) takeOver() {
	if e := &l.election; l.leading == nil && e.campaign == nil && l.Fit() {
		e.campaign = &campaign{deadline: l.env.Elapsed() + pollTime, ping: l.env.Rand().Uint64() | 1}
		l.canvass()
	}
}
