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
	yieldTime   = time.Second            // for which yielding holds up proposals
	drainTime   = 200 * time.Millisecond // of which this much may go on waiting for the last mark
	fitTime     = 500 * time.Millisecond // for which a follower's word that it could lead counts
	reliefTicks = 20                     // of struggling, before each attempt of a leader to be replaced
)

// leadState lasts for one term that this replica leads.
type leadState struct {
	marker    *fence.Marker
	followers [roster.MaxReplicas]follower // by replica number
	proposed  []proposal                   // not yet marked
	ticks     int

	copyingUntil time.Duration // a follower is copying a tree, and will need the log after it

	yieldEnd    time.Duration
	struggling  int // ticks
	unwitnessed int // ticks
	invited     int // the follower last asked to take over
}

type follower struct {
	outbox
	fitUntil time.Duration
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
		marker:  fence.NewMarker(l.env, l.election.campaign.mandate.Claim),
		invited: l.self,
	}
	l.election.campaign, l.election.leaderMark = nil, 0
}

func (l *Log) stopLeading() {
	if l.leading != nil {
		l.leading.marker.Stop()
		l.leading = nil
	}
}

func (l *Log) stepDown(why string) {
	l.env.Log.Info("no longer leading the shard", "term", l.Claim().Term, "why", why)
	l.rebuild()
	l.campaignAfter(l.jittered(asideTime))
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
	if l.drain(); l.leading != s {
		return
	}
	s.marker.Tick()
	if s.ticks++; s.ticks%heartbeatTicks == 0 {
		l.announceMark()
	}
	l.heedRumour()
	if l.leading != s {
		return
	}
	l.seekRelief()
	l.continueYield()
}

// requestMark passes Raft's commit index to the marker, once it is of this term.
func (l *Log) requestMark() {
	if p, _ := l.wal.At(l.commit); p.Term == l.Claim().Term {
		l.leading.marker.Commit(l.commit)
	}
}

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
	l.announceMark()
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
	switch {
	case s.Type == pb.MsgHeartbeatResp:
		l.leading.followers[peer].fitUntil = 0
		if s.Fit {
			l.leading.followers[peer].fitUntil = l.env.Elapsed() + fitTime
		}
	case s.Index > l.wal.Last().Index:
		return false // it has restored a later leader's cut
	case s.Reject && s.Index > 0 && s.Index == l.progress(peer).Match:
		l.forgetProgress(peer)
		return false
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

// Yield asks the best follower to take over, if one could. Proposals are
// refused for a second, by when Following has normally been called.
func (l *Log) Yield() {
	if l.leading == nil || l.yielding() || l.successor() == nobody {
		return
	}
	l.leading.yieldEnd = l.env.Elapsed() + yieldTime
	l.continueYield()
}

func (l *Log) yielding() bool { return l.leading != nil && l.env.Elapsed() < l.leading.yieldEnd }

// continueYield invites the successor once all proposals are marked, so that none ends unknown.
func (l *Log) continueYield() {
	if !l.yielding() {
		return
	}
	s := l.leading
	if len(s.proposed) > 0 && l.env.Elapsed() < s.yieldEnd-yieldTime+drainTime {
		return
	}
	if peer := l.successor(); peer != nobody && l.progress(peer).Match == l.wal.Last().Index {
		l.invite(peer, false)
	}
}

// successor is the fit follower with the longest log, or nobody. Among equals
// the first after the one last passed over wins.
func (l *Log) successor() int {
	best, longest := nobody, uint64(0)
	for i := range l.names {
		peer := (l.leading.invited + 1 + i) % len(l.names)
		if match := l.progress(peer).Match; l.env.Elapsed() < l.leading.followers[peer].fitUntil && match > longest {
			best, longest = peer, match
		}
	}
	return best
}

func (l *Log) invite(peer int, relief bool) {
	l.env.Send(l.names[peer], &Signal{Type: pb.MsgTimeoutNow, Term: l.wal.Term(), Fit: relief})
}

// seekRelief tries to replace a leader that cannot do the job. If the trouble
// is the certifiers, the follower's pings fail too and nothing changes.
func (l *Log) seekRelief() {
	s := l.leading
	if l.sound() && s.marker.Witnessed() {
		s.struggling = 0
		return
	}
	if s.struggling++; s.struggling%reliefTicks != 0 {
		return
	}
	if !l.sound() {
		l.Yield()
	} else if peer := l.successor(); peer != nobody {
		s.invited = peer
		l.invite(peer, true)
	}
}
