package shardlog

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/proof"
)

// This file is a replica's side of a learner's copy (learn.go), and what both tell the seats.

// Bounds on one Pulled.
const (
	maxPulledBytes   = 2 << 20
	maxPulledEntries = 512
)

// Pull asks a replica for the entries after a position.
type Pull struct {
	Serial uint64
	After  proof.Position
}

// Pulled answers a Pull. Its bulk is the entries' data, one after another.
type Pulled struct {
	Serial     uint64
	Base, Last proof.Position // of the sender's log
	Leads      bool
	// Follows says that the sender's log has the position asked for, and Link is its link there.
	Follows bool
	Link    proof.Hash
	Entries []PulledEntry
	wire.Bulk
}

// PulledEntry describes one entry, as an Append does.
type PulledEntry struct {
	_        struct{} `cbor:",toarray"`
	Term     uint64
	Size     uint32
	Sum      uint32
	Previous proof.Hash
	Unlinked bool
}

func init() {
	wire.Register[Pull]()
	wire.Register[Pulled]()
}

// onPull reads for each learner one answer at a time.
func (l *Log) onPull(learner roster.Node, p *Pull) {
	answer := &Pulled{Serial: p.Serial, Base: l.wal.Base(), Last: l.wal.Last(), Leads: l.leading != nil, Follows: l.wal.Contains(p.After)}
	if answer.Follows {
		answer.Link = l.wal.Link(p.After.Index)
	}
	if !answer.Follows || p.After == answer.Last {
		l.env.Send(learner.Name, answer)
		return
	}
	bit := uint8(1) << learner.Index
	if l.pulling&bit != 0 {
		return
	}
	l.pulling |= bit
	var entries []wal.Entry
	l.env.Go(func() {
		entries, _ = l.wal.Read(p.After.Index, min(answer.Last.Index, p.After.Index+maxPulledEntries), maxPulledBytes)
		data := make([][]byte, len(entries))
		for i, e := range entries {
			data[i] = e.Data
			answer.Entries = append(answer.Entries, PulledEntry{Term: e.Term, Size: uint32(len(e.Data)), Sum: e.Sum, Previous: e.Previous, Unlinked: e.Link.IsZero()})
		}
		answer.Data = slices.Concat(data...)
	}, func() {
		l.pulling &^= bit
		// The log may have changed during the read. If it still has both ends, it has all between.
		if !l.closed && l.wal.Contains(p.After) && (len(entries) == 0 || l.wal.Contains(entries[len(entries)-1].Position)) {
			l.env.Send(learner.Name, answer)
		}
	})
}

// Holds finds out whether the disk has the log up to a seat's mark, and then calls done. It gives up on a disk that has stalled.
func (l *Log) Holds(seat int, mark proof.Position, link proof.Hash, done func(holds bool)) {
	holds := func() bool {
		_, damaged := l.wal.Damaged()
		named := l.wal.Contains(mark) && (link.IsZero() || link == l.wal.Link(mark.Index))
		return !l.closed && !damaged && (named || mark.Index <= l.certified())
	}
	if l.learning != nil {
		l.learning.noteMark(seat, mark, holds(), l.wal.Contains(mark))
	}
	changes, giveUp := l.wal.Changes(), l.env.Elapsed()+stallAfter
	var look func()
	look = func() {
		switch {
		case !holds() || l.env.Elapsed() > giveUp:
			done(false)
		case l.wal.Synced() >= changes:
			done(true)
		default:
			l.env.After(10*time.Millisecond, look)
		}
	}
	look()
}

// shutOut reports whether a message could add to the log through a replica whose place is closed.
func (l *Log) shutOut(peer int, m any) bool {
	switch m.(type) {
	case *Signal, *Append:
		return l.roster.Closed(l.config.Shard, peer)
	}
	return false
}

// mayCount is how many replicas the shard has, with those that its learners may become at any moment. A leader that has
// yet to hear of that must not take a majority of the few for proof that the many have elected nobody else.
func (l *Log) mayCount() int {
	count := len(l.names)
	for _, n := range l.roster.LearnersOf(l.config.Shard) {
		count = max(count, n.Index+1)
	}
	return min(count, 2*len(l.names)-1)
}
