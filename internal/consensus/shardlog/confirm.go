package shardlog

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

// confirmation is a call of Confirm that waits. A heartbeat carries the serial of the latest, and its answer echoes that.
type confirmation struct {
	serial uint64
	tick   int // of the term, when it was asked for
	done   func(leads bool)
}

// Confirm finds out whether this replica still leads, and calls done later. If it does, no other
// had been elected when Confirm was called: a majority has since answered in this term.
// A leader that is cut off does not otherwise know, for a second or so.
func (l *Log) Confirm(done func(leads bool)) {
	s := l.leading
	if s == nil {
		l.env.After(0, func() { done(false) })
		return
	}
	s.serial++
	s.unconfirmed = append(s.unconfirmed, confirmation{s.serial, s.ticks, done})
	for _, peer := range l.peers() {
		l.signal(&pb.Message{Type: pb.MsgHeartbeat.Enum(), To: new(raftID(peer)), Term: new(l.wal.Term())})
	}
	l.reviewConfirmations()
}

// Irreplaceable reports whether this replica leads, and the log cannot have been restarted on other replicas, if at
// most that many certifiers lie. Confirm cannot tell that, since a restart asks none of the old replicas.
func (l *Log) Irreplaceable(liars int) bool {
	return l.leading != nil && l.leading.marker.Irreplaceable(liars)
}

// reviewConfirmations ends those that a majority has answered, or has left waiting for too long.
func (l *Log) reviewConfirmations() {
	for s := l.leading; len(s.unconfirmed) > 0; s.unconfirmed = s.unconfirmed[1:] {
		c, answers := s.unconfirmed[0], 1
		for _, echoed := range s.echoed {
			if echoed >= c.serial {
				answers++
			}
		}
		leads := answers > len(l.names)/2
		if !leads && s.ticks-c.tick < 2*quorumTicks {
			return
		}
		l.env.After(0, func() { c.done(leads) })
	}
}

func (l *Log) takeEcho(peer int, serial uint64) {
	if s := l.leading; serial <= s.serial {
		s.echoed[peer] = max(s.echoed[peer], serial)
		l.reviewConfirmations()
	}
}

func (l *Log) failConfirmations() {
	for _, c := range l.leading.unconfirmed {
		l.env.After(0, func() { c.done(false) })
	}
}
