package plain

import (
	"slices"

	"keelstone.example/keelstone/internal/disk"
	"keelstone.example/keelstone/internal/intake/wal"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

const (
	heartbeatTicks = 2
	quorumTicks    = 16
	maxFlight      = 512 // entries sent to one follower and not acknowledged
	maxFlightBytes = 32 << 20
)

// progress is what a leader knows of one follower.
type progress struct {
	match, sent uint64
	epoch       uint64 // counts fresh starts, so that one gap causes one
	silence     int
	reading     bool
}

// rebuild makes this replica a follower that knows no leader.
func (l *Log) rebuild() {
	l.stopLeading()
	l.election.campaign, l.leader, l.commit = nil, nobody, l.Marked().Index
	l.mark(l.commit)
}

// enter moves up to a peer's term, and reports whether that is now this replica's.
func (l *Log) enter(term uint64) bool {
	if term > l.wal.Term() {
		if l.leading != nil {
			l.stepDown("a peer is in a later term")
		}
		l.wal.RaiseTerm(term)
		l.leader = nobody
	}
	return term == l.wal.Term()
}

func (l *Log) onSignal(peer int, s *Signal) {
	switch s.Type {
	case preVote:
		l.onPreVote(peer, s)
	case preVoteGranted:
		if c := l.election.campaign; c != nil && c.ping == 0 && s.Term == l.wal.Term()+1 {
			l.support(peer, len(l.names)/2+1)
		}
	case invitation:
		l.onInvitation(peer, s.Term)
	case heartbeat:
		l.fromLeader(peer, s.Term, s.Mark)
		l.env.Send(l.names[peer], &Signal{Type: alive, Term: l.wal.Term(), Fit: l.fit()})
	case compacted:
		if base := s.position(); base.Index > l.wal.Base().Index && !l.wal.Contains(base) {
			l.behind(base)
		} else {
			l.Certified(base)
			l.env.Send(l.names[peer], &Signal{Type: gap, Term: l.wal.Term(), Index: l.Marked().Index, Epoch: s.Epoch})
		}
	default:
		if l.enter(s.Term) && l.leading != nil {
			l.heardFollower(peer, s)
		}
	}
}

func (l *Log) onAppend(peer int, a *Append) {
	if !l.fromLeader(peer, a.Term, a.Mark) {
		return
	}
	held := proof.Position{Term: a.AfterTerm, Index: a.After}
	if !l.wal.Contains(held) { // the marked prefix is sure to match
		l.env.Send(l.names[peer], &Signal{Type: gap, Term: a.Term, Index: l.Marked().Index, Epoch: a.Epoch})
		return
	}
	if a.EntryTerm != 0 {
		if held = (proof.Position{Term: a.EntryTerm, Index: a.After + 1}); !l.wal.Contains(held) {
			if held.Index <= l.Marked().Index || l.wal.Backlog() >= maxBacklog || len(a.Data) > MaxEntry || disk.Checksum(0, a.Data) != a.Sum {
				return
			}
			l.wal.Append(wal.Entry{Position: held, Data: a.Data, Sum: a.Sum})
		}
	}
	l.mark(min(a.Mark, held.Index))
	l.commit = l.Marked().Index
	l.holdUntilSynced(peer, &Signal{Type: stored, Term: a.Term, Index: held.Index})
}

func (l *Log) appendOwn(e wal.Entry) {
	l.wal.Append(e)
	l.holdUntilSynced(l.self, &Signal{Type: stored, Term: e.Term, Index: e.Index})
	for _, peer := range l.peers() {
		l.pump(peer)
	}
}

func (l *Log) heardFollower(peer int, s *Signal) {
	f := &l.leading.followers[peer]
	f.silence = 0
	switch {
	case s.Type == alive:
		if f.fitUntil = 0; s.Fit {
			f.fitUntil = l.env.Elapsed() + fitTime
		}
	case s.Index > l.wal.Last().Index:
	case s.Type == gap && s.Epoch == f.epoch:
		f.match, f.sent, f.epoch = min(f.match, s.Index), s.Index, f.epoch+1
	case s.Type == stored:
		f.match = max(f.match, s.Index)
		f.sent = max(f.sent, f.match)
		matches := make([]uint64, len(l.names))
		for i := range matches {
			matches[i] = l.leading.followers[i].match
		}
		slices.Sort(matches)
		l.commit = max(l.commit, matches[len(matches)/2])
		l.requestMark()
	}
	if peer != l.self {
		l.pump(peer)
	}
}

func (l *Log) pump(peer int) {
	s := l.leading
	f := &s.followers[peer]
	for !f.reading && f.silence < quorumTicks && f.sent >= l.wal.Base().Index && f.sent < l.wal.Last().Index &&
		f.sent-f.match < maxFlight && l.wal.BytesAfter(f.match)-l.wal.BytesAfter(f.sent) < maxFlightBytes {
		if e, ok := l.wal.Cached(f.sent + 1); ok {
			l.sendAppend(peer, e)
			continue
		}
		after := f.sent
		var entries []wal.Entry
		f.reading = true
		l.env.Go(func() { entries, _ = l.wal.Read(after, after+16, MaxEntry) }, func() {
			if f.reading = false; l.leading == s && f.sent == after && len(entries) > 0 {
				for _, e := range entries {
					l.sendAppend(peer, e)
				}
				l.pump(peer)
			}
		})
	}
}

func (l *Log) announceMark() {
	for _, peer := range l.peers() {
		l.sendAppend(peer, wal.Entry{})
	}
}

func (l *Log) sendAppend(peer int, e wal.Entry) {
	f := &l.leading.followers[peer]
	previous, ok := l.wal.At(f.sent)
	if !ok {
		l.env.Send(l.names[peer], &Signal{Type: compacted, Term: l.wal.Term(), LogTerm: previous.Term, Index: previous.Index, Epoch: f.epoch})
		return
	}
	l.env.Send(l.names[peer], &Append{
		Term: l.wal.Term(), AfterTerm: previous.Term, After: f.sent, Mark: l.Marked().Index,
		EntryTerm: e.Term, Sum: e.Sum, Epoch: f.epoch, Bulk: wire.Bulk{Data: e.Data},
	})
	f.sent = max(f.sent, e.Index)
}
