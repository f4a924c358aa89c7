package shardlog

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
)

const (
	yieldTime = time.Second           // for which yielding holds up proposals
	drainTime = 50 * time.Millisecond // of which this much may go on waiting for the last mark
)

// leadState lasts for one term that this replica leads.
type leadState struct {
	mandate   *fence.Mandate
	candidacy *fence.Candidacy // it goes on taking grants: see neverMarked
	marker    *fence.Marker
	followers [roster.MaxReplicas]outbox // by replica number
	proposed  []proposal                 // not yet marked
	tracing   [roster.MaxReplicas]bool   // see onTraceRequest
	ticks     int
	checking  bool // see checkUnmarked

	copyingUntil [roster.MaxReplicas]time.Duration // that follower is copying a tree, and will need the log after it

	confirmations confirmations

	unwitnessed int  // ticks
	stranded    bool // see reviewProof
	yieldEnd    time.Duration
	candidates  []int // the followers that it yields to
}

type proposal struct {
	index uint64
	at    time.Duration
}

func (l *Log) startLeading() {
	if !l.election.won(l.wal.Term()) {
		panic("shardlog: Raft leads a term that was not granted")
	}
	l.leading = &leadState{
		mandate:   l.election.campaign.mandate,
		candidacy: l.election.campaign.candidacy,
		marker:    fence.NewMarker(l.env, l.election.campaign.mandate.Claim, l.wal.Tip(l.wal.Last().Index)),

		confirmations: confirmations{env: l.env},
	}
	l.election.campaign, l.election.leaderMark = nil, 0
	l.checkUnmarked()
}

func (l *Log) stopLeading() {
	if l.leading != nil {
		l.leading.marker.Stop()
		l.leading.confirmations.fail()
		l.leading = nil
	}
}

// stepDown ends the lead, and waits before it stands again.
func (l *Log) stepDown(why string) {
	l.env.Log.Info("no longer leading the shard", "term", l.Claim().Term, "why", why)
	// One that yielded has the longest log, so it would win any election that its
	// successor fails, and might then be too sick even to start its term.
	wait := asideTime
	if l.Yielding() {
		wait = restTime
	}
	l.rebuild()
	l.election.leaderless = l.env.Elapsed()
	l.campaignAfter(l.jittered(wait))
}

// establishedTerm is the term that this replica leads and has marked an entry of, or zero.
func (l *Log) establishedTerm() uint64 {
	if l.leading == nil || l.leading.marker.Marked() == 0 {
		return 0
	}
	return l.Claim().Term
}

func (l *Log) tickLeader() {
	s := l.leading
	l.node.Tick()
	l.drain()
	if l.leading != s {
		return
	}
	l.requestMark() // a yield may have lapsed
	s.marker.Tick()
	s.ticks++
	l.reviewConfirmations()
	if s.ticks%heartbeatTicks == 0 {
		l.probeFollowers()
	}
	for _, review := range []func(){l.heedRumour, l.reviewProof, l.continueYield} {
		if l.leading == s {
			review()
		}
	}
}

// requestMark passes Raft's commit index to the marker, once it is of this term. A yield
// that is overdue holds the marks still, or they could pass its successor's log.
func (l *Log) requestMark() {
	if p, _ := l.wal.At(l.commit); p.Term == l.Claim().Term && !l.leading.checking && !l.yieldOverdue() {
		l.leading.marker.Commit(l.commit)
	}
}

// SetDues gives the source of the dues that go with this term's marks, or nil if the host does not know them.
func (l *Log) SetDues(dues func(marking uint64) fence.Dues) {
	if l.leading != nil {
		l.leading.marker.SetDues(dues)
	}
}

// DuesNoted reports whether it leads, and five certifiers know the deadlines of the entries that it inherited.
func (l *Log) DuesNoted() bool { return l.leading != nil && l.leading.marker.DuesNoted() }

func (l *Log) onNoted(from roster.Node, m *fence.Noted) {
	s := l.leading
	if s == nil {
		return
	}
	s.marker.Add(from, m)
	marked := s.marker.Marked()
	if marked <= l.Marked().Index {
		return
	}
	l.mark(marked)
	for ; len(s.proposed) > 0 && s.proposed[0].index <= marked; s.proposed = s.proposed[1:] {
		markSeconds.Observe((l.env.Elapsed() - s.proposed[0].at).Seconds())
	}
	for _, peer := range l.peers() {
		l.sendProof(peer)
	}
	l.continueYield()
}

func (l *Log) progress(peer int) (progress tracker.Progress) {
	l.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == raftID(peer) {
			progress = p
		}
	})
	return progress
}

// heardFollower looks at an answer in the leader's own term, and reports whether Raft should have it.
func (l *Log) heardFollower(peer int, s *Signal) bool {
	l.extendCopying(peer)
	switch {
	case s.Type == pb.MsgHeartbeatResp: // it tells Raft nothing of the follower's log
		if s.Mark < l.Marked().Index {
			l.sendProof(peer)
		}
		counts := l.leading.confirmations.takeEcho(peer, s.Hint)
		if counts {
			l.reviewConfirmations()
		}
	case s.Index > l.wal.Last().Index:
		return false // it has restored a later leader's cut
	case s.Reject && s.Index > 0 && s.Index == l.progress(peer).Match:
		l.forgetProgress(peer)
		return false
	case !s.Reject:
		return l.takeAck(peer, s)
	}
	return true
}

// forgetProgress deals with a follower that lacks an entry it acknowledged,
// which Raft thinks impossible and would ignore for ever. Taking it out of the
// local configuration and putting it back makes Raft probe it afresh. In
// between, a majority of the even number left is still a majority of the shard.
func (l *Log) forgetProgress(peer int) {
	l.env.Log.Info("a follower's log may have gone back; probing it again", "follower", l.names[peer])
	rollbacks.Inc()
	for _, change := range []pb.ConfChangeType{pb.ConfChangeRemoveNode, pb.ConfChangeAddNode} {
		l.node.ApplyConfChange(&pb.ConfChange{Type: change.Enum(), NodeId: new(raftID(peer))})
	}
	l.drain()
}

// Yield asks one of the candidates to take over. Proposals are refused for a second, by
// when Following has normally been called. The log never yields by itself: that is the host's choice.
func (l *Log) Yield(candidates ...int) {
	if l.leading == nil || l.Yielding() {
		return
	}
	l.leading.candidates = candidates
	if l.successor() != nobody {
		l.leading.yieldEnd = l.env.Elapsed() + yieldTime
		l.continueYield()
	}
}

// Yielding reports whether the lead is being passed on.
func (l *Log) Yielding() bool { return l.leading != nil && l.env.Elapsed() < l.leading.yieldEnd }

func (l *Log) yieldOverdue() bool {
	return l.Yielding() && l.env.Elapsed() >= l.leading.yieldEnd-yieldTime+drainTime
}

// continueYield invites the successor once it has the whole log, and all is
// marked. A sick leader may never get that far, and then all that seats may have noted will do.
func (l *Log) continueYield() {
	if !l.Yielding() {
		return
	}
	s, peer := l.leading, l.successor()
	if peer == nobody {
		return
	}
	held := l.progress(peer).Match
	whole := held == l.wal.Last().Index
	enough := whole || held >= max(s.marker.Requested(), l.Marked().Index) && l.FollowersCanElect()
	if whole && len(s.proposed) == 0 || l.yieldOverdue() && enough {
		l.env.Send(l.names[peer], &Signal{Type: pb.MsgTimeoutNow, Term: l.wal.Term()})
		s.candidates = []int{peer} // two that were both invited would spoil each other's claims
	}
}

// FollowersCanElect reports whether this leader's followers make a majority by themselves. If not,
// a successor needs this replica's vote, which a shorter log does not get.
func (l *Log) FollowersCanElect() bool {
	up := 0
	for _, peer := range l.peers() {
		if p := l.progress(peer); p.RecentActive || p.State == tracker.StateReplicate {
			up++
		}
	}
	return up > len(l.names)/2
}

// successor is the candidate with the longest log, or nobody. The first wins among equals.
func (l *Log) successor() int {
	best, longest := nobody, uint64(0)
	for _, peer := range l.leading.candidates {
		if held := l.progress(peer).Match; held > longest {
			best, longest = peer, held
		}
	}
	return best
}
