package shardlog

import (
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
)

// maxOutbox bounds the runs that wait for a disk read. Raft sends a dropped one again.
const maxOutbox = 2 * maxRuns

// outbox keeps one follower's appends in order while older ones are read from disk.
type outbox struct {
	runs    []run
	reading bool
}

// run is the entries after one index and up to another.
type run struct{ after, upTo uint64 }

// queueAppend takes an append from Raft. An empty one to a follower that is
// keeping up would only carry Raft's commit index, which no follower takes.
func (l *Log) queueAppend(m *pb.Message) {
	peer := replicaOf(m.GetTo())
	box := &l.leading.followers[peer]
	r := run{m.GetIndex(), m.GetIndex() + uint64(len(m.GetEntries()))}
	if len(box.runs) < maxOutbox && (r.upTo > r.after || l.progress(peer).State != tracker.StateReplicate) {
		box.runs = append(box.runs, r)
		l.pump(peer)
	}
}

// probeFollowers sends an empty append. Unlike a heartbeat, that draws a rejection from a log that does not match.
func (l *Log) probeFollowers() {
	for _, peer := range l.peers() {
		if p := l.progress(peer); p.State == tracker.StateReplicate && len(l.leading.followers[peer].runs) == 0 {
			l.sendAppend(peer, p.Next-1, wal.Entry{})
			if p.Next <= l.storage().base().Index {
				l.node.ReportUnreachable(raftID(peer)) // probing leads to a snapshot
			}
		}
	}
}

// pump sends what is in memory, up to the first run that needs the disk.
func (l *Log) pump(peer int) {
	box := &l.leading.followers[peer]
	for !box.reading && len(box.runs) > 0 {
		r := &box.runs[0]
		if r.after == r.upTo {
			l.sendAppend(peer, r.after, wal.Entry{})
		}
		for ; r.after < r.upTo; r.after++ {
			e, ok := l.wal.Cached(r.after + 1)
			if !ok {
				l.readRun(peer, *r)
				return
			}
			l.sendAppend(peer, r.after, e)
		}
		box.runs = box.runs[1:]
	}
}

// readRun sends the first run from disk. If part of it is damaged or gone, the
// rest of the outbox is of no use, and Raft's probes start again from there.
func (l *Log) readRun(peer int, r run) {
	s := l.leading
	box := &s.followers[peer]
	box.reading = true
	var entries []wal.Entry
	l.env.Go(func() { entries, _ = l.wal.Read(r.after, r.upTo, maxRead) }, func() {
		if l.leading != s {
			return
		}
		for _, e := range entries {
			l.sendAppend(peer, e.Index-1, e)
		}
		box.reading, box.runs = false, box.runs[1:]
		if uint64(len(entries)) < r.upTo-r.after {
			box.runs = nil
		}
		l.pump(peer)
	})
}

func (l *Log) sendAppend(peer int, after uint64, e wal.Entry) {
	if previous, ok := l.wal.At(after); ok {
		if e.Index == 0 {
			e.Previous = l.wal.Link(after)
		}
		l.env.Send(l.names[peer], &Append{
			Term: l.wal.Term(), AfterTerm: previous.Term, After: after, Mark: l.Marked().Index,
			Previous: e.Previous, Unlinked: e.Index > 0 && e.Link.IsZero(),
			EntryTerm: e.Term, Sum: e.Sum, Bulk: wire.Bulk{Data: e.Data},
		})
	}
}
