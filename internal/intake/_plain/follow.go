package plain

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

func (l *Log) fromLeader(peer int, term, mark uint64) bool {
	e := &l.election
	if !l.enter(term) || l.leading != nil {
		return false
	}
	if term != e.doubtTerm || l.env.Elapsed() >= e.doubtUntil {
		l.leader, e.silence, e.leaderMark, e.notBefore, e.asideUntil = peer, 0, mark, 0, 0
		if c := e.campaign; c != nil && c.candidacy == nil && c.ping == 0 {
			e.campaign = nil
		}
	}
	return true
}

func (l *Log) disconnected(peer int) {
	switch {
	case l.leading != nil:
		l.leading.followers[peer].fitUntil = 0
	case peer == l.leader:
		l.election.doubtTerm, l.election.doubtUntil = l.wal.Term(), l.env.Elapsed()+doubtTime
		l.loseLeader("disconnected")
	}
}

// loseLeader frees this replica to grant pre-votes and to campaign. If it alone
// lost the leader, the others ignore it, and the next heartbeat brings it back.
func (l *Log) loseLeader(why string) {
	l.env.Log.Info("lost the shard's leader", "leader", l.Leader(), "why", why)
	l.leader = nobody
	if e := &l.election; e.campaign == nil {
		l.campaignAfter(max(l.stagger(), e.notBefore-l.env.Elapsed()))
	}
}

func (l *Log) onPreVote(peer int, s *Signal) {
	if peer == l.leader && s.Term > l.wal.Term() {
		l.loseLeader("campaigning")
	}
	// A replica that is claiming is ahead of its rival, and of two equal rivals the preferred one carries on.
	if c := l.election.campaign; c != nil && (c.candidacy != nil || s.position() == l.wal.Last() && l.rank(l.self) < l.rank(peer)) {
		return
	}
	if s.Term <= l.wal.Term() {
		l.env.Send(l.names[peer], &Signal{Type: alive, Term: l.wal.Term()})
	} else if l.leader == nobody && s.position().Compare(l.wal.Last()) >= 0 {
		l.standAside()
		l.env.Send(l.names[peer], &Signal{Type: preVoteGranted, Term: s.Term})
	}
}

// standAside follows a vote or pre-vote for a rival. A rival that hears no
// answers would ask for ever, so patience runs out, and returns after a rest.
func (l *Log) standAside() {
	e, now := &l.election, l.env.Elapsed()
	if now > e.asideUntil+restTime {
		e.asideUntil = now + patience
	}
	if now < e.asideUntil && (e.campaign == nil || e.campaign.candidacy == nil) {
		e.campaign, e.notBefore = nil, max(e.notBefore, now+asideTime)
	}
}

// onInvitation starts a campaign at the leader's request.
func (l *Log) onInvitation(peer int, term uint64) {
	if e := &l.election; peer == l.leader && term == l.wal.Term() && e.campaign == nil && l.fit() {
		e.campaign = &campaign{deadline: l.env.Elapsed() + pollTime, ping: l.env.Rand().Uint64() | 1}
		l.canvass()
	}
}
