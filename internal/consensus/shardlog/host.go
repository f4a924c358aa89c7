package shardlog

import (
	"errors"
	"math"
	"time"

	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Propose appends data, which the log keeps, and returns its position. It is
// committed once Marked reaches that position in the same Leading. Propose logs
// nothing and returns false outside a Leading, while it yields, when too much
// is unmarked or unsynced, or if data is empty or over MaxEntry.
func (l *Log) Propose(data []byte) (proof.Position, bool) {
	leads := l.told.term != 0 && l.told.term == l.establishedTerm() && !l.Yielding()
	if !leads || len(data) == 0 || len(data) > MaxEntry {
		return proof.Position{}, false
	}
	backedUp := l.wal.BytesAfter(l.Marked().Index) >= maxUnmarked || l.wal.Backlog() >= maxBacklog
	if backedUp || l.disk.full {
		return proof.Position{}, false
	}
	p := proof.Position{Term: l.told.term, Index: l.wal.Last().Index + 1}
	if err := l.node.Propose(nil); err != nil {
		return proof.Position{}, false
	}
	l.incoming = wal.Entry{Position: p, Data: data, Sum: disk.Checksum(0, data), Vouched: true}.LinkedTo(l.wal.Link(p.Index - 1))
	l.leading.marker.Extend(l.incoming.Digest)
	l.leading.proposed = append(l.leading.proposed, proposal{p.Index, l.env.Elapsed()})
	l.drain()
	l.startJobs()
	return p, true
}

// Marked is the last position that is marked and held here.
func (l *Log) Marked() proof.Position { return l.wal.Marked() }

func (l *Log) mark(index uint64) {
	l.wal.Mark(index)
	l.readable.Store(l.Marked().Index)
}

// First is the lowest index that Read can return.
func (l *Log) First() uint64 { return l.wal.Base().Index + 1 }

// Read returns the marked entries after one index and up to another, or as many
// of the first as fit a few megabytes. Old ones come from disk, so call it from
// a job. It fails with ErrCompacted if after+1 < First, and with an error that
// matches disk.ErrCorrupt while the next entry is being repaired: try again.
func (l *Log) Read(after, upTo uint64) ([]Entry, error) {
	stored, err := l.wal.Read(after, min(upTo, l.readable.Load()), maxRead)
	if errors.Is(err, disk.ErrCorrupt) {
		l.hostLacks.Store(after + 1)
	}
	entries := make([]Entry, len(stored))
	for i, e := range stored {
		entries[i] = Entry{e.Position, e.Data}
	}
	return entries, err
}

// NoteCertified says that a certified round has this cut. Cuts are marked, so if
// the log holds it, it is readable without hearing from a leader.
func (l *Log) NoteCertified(cut proof.Position) {
	l.certifiedTerm = max(l.certifiedTerm, cut.Term)
	if l.wal.Contains(cut) {
		l.certifiedIndex = max(l.certifiedIndex, cut.Index)
		if cut.Index > l.Marked().Index {
			l.mark(cut.Index)
			l.settleLater()
		}
	}
}

// Compact says that the host's tree is synced up to this certified cut, so the
// log before it is needed only by peers.
func (l *Log) Compact(cut proof.Position) {
	if l.closed || cut.Index <= l.hostCut.Index || !l.wal.Contains(cut) {
		return
	}
	l.NoteCertified(cut)
	l.hostCut = cut
	l.trim()
	l.startJobs()
}

// Rewind takes back Compact for any later cut: the host needs the entries after this one again.
func (l *Log) Rewind(cut proof.Position) {
	if cut.Index < l.hostCut.Index {
		l.hostCut = cut
	}
}

// Hold keeps the entries after an index from being trimmed, in place of the last
// hold. It never gives way: a log that cannot grow any more reports Trouble instead.
func (l *Log) Hold(after uint64) { l.hold = after }

// Release ends the hold.
func (l *Log) Release() { l.hold = math.MaxUint64 }

// MayRestore is false while Restore would drop entries that are held, only because a block
// cannot be read. That ends when it can, or when a leader is heard from.
func (l *Log) MayRestore(cut proof.Position) bool {
	return !l.wal.Hides() || l.wal.Contains(cut) || cut.Index <= max(l.hold, l.wal.Base().Index)
}

// Restore is Compact for a cut that the log may not hold, in which case the log
// starts again after it. The host calls it at each start, and after copying a tree.
func (l *Log) Restore(cut proof.Position) {
	if l.closed || cut.Index < l.wal.Base().Index {
		return
	}
	if !l.wal.Contains(cut) {
		l.env.Log.Info("restarting the log after a certified cut", "cut", cut, "held", l.wal.Last())
		l.wal.Rebase(cut)
		l.rebuild()
		l.settleLater()
	}
	l.Compact(cut)
}

// SetEligible says whether the host could lead. The replica stores entries and
// votes regardless.
func (l *Log) SetEligible(eligible bool) {
	if eligible == l.election.eligible || l.closed {
		return
	}
	l.election.eligible = eligible
	if eligible {
		l.election.leaderless = l.env.Elapsed()
		l.campaignAfter(l.firstWait())
	}
}

// SetStandIn says whether a host that is not eligible lacks only its tree. The replica
// then stands for election if the shard would otherwise wait for it.
func (l *Log) SetStandIn(standIn bool) { l.election.standIn = standIn }

// SetReluctant says whether the host would lead badly just now. It then stands
// for election only once the others have had time to.
func (l *Log) SetReluctant(reluctant bool) { l.election.reluctant = reluctant }

// Preferred is the replica that leads when all are well, so that leaders are spread over the machines.
func (l *Log) Preferred() int { return int(l.config.Shard) % len(l.names) }

// SyncTime is how long this replica's disk takes over a sync. One slow sync that has ended is ignored.
func (l *Log) SyncTime() time.Duration {
	d := &l.disk
	return max(min(d.lastSync, d.syncBefore), time.Duration(d.stuck)*tick)
}

// Lateness is how long after its time the latest tick ran.
func (l *Log) Lateness() time.Duration { return l.lateness }

// Leader is the name of the replica that is believed to lead, or "".
func (l *Log) Leader() string {
	if l.leader == nobody {
		return ""
	}
	return l.names[l.leader]
}

// Claim is the signed claim of the term that this replica leads, or zero.
func (l *Log) Claim() fence.Claim {
	if l.leading == nil {
		return fence.Claim{}
	}
	return l.leading.marker.Claim()
}

// Unmarked reports whether this replica leads, and has proposed entries that are not marked yet.
func (l *Log) Unmarked() bool { return l.leading != nil && len(l.leading.proposed) > 0 }

// Witnessed reports whether this replica leads, and five certifiers noted a mark within fence.WitnessWindow.
func (l *Log) Witnessed() bool { return l.leading != nil && l.leading.marker.Witnessed() }

// CaughtUp reports whether there is a leader, and this replica held that
// leader's mark, of its own term, when it last heard of it.
func (l *Log) CaughtUp() bool {
	marked := l.Marked()
	return l.leader != nobody && marked.Term == l.wal.Term() && marked.Index+maxLag >= l.election.leaderMark
}

// ChangingLeader reports whether a new term began just now, while this replica had caught up with a live leader.
// It has lost nothing by that, though it has not caught up again until the new leader's first mark.
func (l *Log) ChangingLeader() bool { return l.env.Elapsed() < l.election.changeUntil }

// noteLaterTerm comes before the replica leaves its leader, or the lead, for a later term.
func (l *Log) noteLaterTerm() {
	if l.CaughtUp() {
		l.election.changeUntil = l.env.Elapsed() + changeTime
	}
}

// maxLag is how far a follower may trail the mark in a heartbeat, which overtakes appends.
const maxLag = 64

// Trouble returns why new spends should be refused, or nil: ErrLost or
// ErrDiskShort. It clears by itself when the cause goes.
func (l *Log) Trouble() error {
	switch {
	case l.repair.lost:
		return ErrLost
	case l.disk.full || l.disk.space == scarce:
		return ErrDiskShort
	case l.hold < l.wal.Last().Index && l.wal.Last().Index-max(l.hold, l.wal.Base().Index) > l.config.HoldEntries:
		return ErrHeldTooLong
	}
	return nil
}
