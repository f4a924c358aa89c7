package shardlog

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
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
	s.confirmations.add(s.ticks, done)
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

func (l *Log) reviewConfirmations() { l.leading.confirmations.review(l.mayCount(), l.leading.ticks) }

// confirmations is one term's calls of Confirm.
type confirmations struct {
	env     loop.Env
	serial  uint64                     // of the latest
	echoed  [roster.MaxReplicas]uint64 // the highest serial, by follower
	waiting []confirmation
}

func (cs *confirmations) add(tick int, done func(leads bool)) {
	cs.serial++
	cs.waiting = append(cs.waiting, confirmation{cs.serial, tick, done})
}

// takeEcho reports whether the serial is one that has been sent, and so counts.
func (cs *confirmations) takeEcho(peer int, serial uint64) bool {
	if serial > cs.serial {
		return false
	}
	cs.echoed[peer] = max(cs.echoed[peer], serial)
	return true
}

// review ends those that a majority of the replicas has answered, or has left waiting for too long.
func (cs *confirmations) review(replicas, tick int) {
	for ; len(cs.waiting) > 0; cs.waiting = cs.waiting[1:] {
		c, answers := cs.waiting[0], 1
		for _, echoed := range cs.echoed {
			if echoed >= c.serial {
				answers++
			}
		}
		leads := answers > replicas/2
		if !leads && tick-c.tick < 2*quorumTicks {
			return
		}
		cs.env.After(0, func() { c.done(leads) })
	}
}

func (cs *confirmations) fail() {
	for _, c := range cs.waiting {
		cs.env.After(0, func() { c.done(false) })
	}
}
