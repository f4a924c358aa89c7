package plain

import (
	"time"

	"keelstone.example/keelstone/internal/fence"
	"keelstone.example/keelstone/internal/intake/wal"
	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/proof"
)

const (
	handoverTime = time.Second            // for which a handover holds up proposals
	drainTime    = 200 * time.Millisecond // of which this much may go on waiting for the last mark
	fitTime      = 500 * time.Millisecond // for which a follower's word that it could lead counts
	reliefTicks  = 20                     // of struggling, before each attempt of a leader to be replaced
)

// leadState lasts for one term that this replica leads.
type leadState struct {
	marker    *fence.Marker
	followers []follower // by replica number
	proposed  []proposal // not yet marked
	ticks     int

	handoverEnd time.Duration
	struggling  int // ticks
	invited     int // the follower last asked to take over
}

type follower struct {
	progress
	fitUntil time.Duration
}

type proposal struct {
	index uint64
	at    time.Duration
}

func (l *Log) startLeading(claim fence.Claim) {
	l.leading = &leadState{
		marker:    fence.NewMarker(l.env, claim),
		followers: make([]follower, len(l.names)),
		invited:   l.self,
	}
	l.election.campaign, l.election.leaderMark, l.leader = nil, 0, l.self
	last := l.wal.Last().Index
	for i := range l.leading.followers {
		l.leading.followers[i].sent = last
	}
	l.appendOwn(wal.Entry{Position: proof.Position{Term: claim.Term, Index: last + 1}})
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
	heard := 1
	for _, peer := range l.peers() {
		if s.followers[peer].silence++; s.followers[peer].silence <= quorumTicks {
			heard++
		}
	}
	if heard <= len(l.names)/2 {
		l.stepDown("a majority of the shard is silent")
		return
	}
	s.marker.Tick()
	if s.ticks++; s.ticks%heartbeatTicks == 0 {
		for _, peer := range l.peers() {
			l.env.Send(l.names[peer], &Signal{Type: heartbeat, Term: l.wal.Term(), Mark: l.Marked().Index})
		}
		l.announceMark()
	}
	l.seekRelief()
	l.continueHandover()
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
	l.continueHandover()
}

// Handover asks the best follower to take over, if one could. Proposals are
// refused for a second, by when Following has normally been called.
func (l *Log) Handover() {
	if l.leading == nil || l.handingOver() || l.successor() == nobody {
		return
	}
	l.leading.handoverEnd = l.env.Elapsed() + handoverTime
	l.continueHandover()
}

func (l *Log) handingOver() bool { return l.leading != nil && l.env.Elapsed() < l.leading.handoverEnd }

// continueHandover invites the successor once all proposals are marked, so that none ends unknown.
func (l *Log) continueHandover() {
	if !l.handingOver() {
		return
	}
	s := l.leading
	if len(s.proposed) > 0 && l.env.Elapsed() < s.handoverEnd-handoverTime+drainTime {
		return
	}
	if peer := l.successor(); peer != nobody && l.leading.followers[peer].match == l.wal.Last().Index {
		l.invite(peer)
	}
}

// successor is the fit follower with the longest log, or nobody. Among equals
// the first after the one last passed over wins.
func (l *Log) successor() int {
	best, longest := nobody, uint64(0)
	for i := range l.names {
		peer := (l.leading.invited + 1 + i) % len(l.names)
		if match := l.leading.followers[peer].match; l.env.Elapsed() < l.leading.followers[peer].fitUntil && match > longest {
			best, longest = peer, match
		}
	}
	return best
}

func (l *Log) invite(peer int) {
	l.env.Send(l.names[peer], &Signal{Type: invitation, Term: l.wal.Term()})
}

// seekRelief tries to replace a leader that cannot do the job. If the trouble
// is the certifiers, the follower's pings fail too and nothing changes.
func (l *Log) seekRelief() {
	s := l.leading
	if l.fit() && s.marker.Witnessed() {
		s.struggling = 0
		return
	}
	if s.struggling++; s.struggling%reliefTicks != 0 {
		return
	}
	if !l.fit() {
		l.Handover()
	} else if peer := l.successor(); peer != nobody {
		s.invited = peer
		l.invite(peer)
	}
}
