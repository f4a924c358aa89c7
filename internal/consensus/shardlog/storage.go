package shardlog

import (
	"io"
	"log"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/proof"
)

// Raft's flow control counts runs of entries, so these bound what is in flight to one follower.
const (
	maxRunBytes   = 1 << 20
	maxRunEntries = 16
	maxRuns       = 32
)

// storage shows Raft the log as it is in memory, without the data. That runs
// ahead of the disk, which is safe because acknowledgements wait for the sync.
type storage struct {
	wal      *wal.Log
	withheld *proof.Position
	replicas int
}

// base is the position before the first entry that can be sent.
func (s storage) base() proof.Position {
	if base := s.wal.Base(); base.Index >= s.withheld.Index || !s.wal.Contains(*s.withheld) {
		return base
	}
	return *s.withheld
}

func (s storage) members() *pb.ConfState {
	members := &pb.ConfState{}
	for replica := range s.replicas {
		members.Voters = append(members.Voters, raftID(replica))
	}
	return pb.EnsureConfState(members)
}

func (s storage) snapshotAt(p proof.Position) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Term: new(p.Term), Index: new(p.Index), ConfState: s.members()}}
}

// InitialState has no vote: only one candidate in a term can show five grants.
func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.wal.Term()), Commit: new(s.wal.Marked().Index)}, s.members(), nil
}

func (s storage) Entries(lo, hi, _ uint64) ([]*pb.Entry, error) {
	if lo <= s.base().Index {
		return nil, raft.ErrCompacted
	}
	entries := make([]*pb.Entry, s.wal.Span(lo-1, min(hi-1, lo-1+maxRunEntries), maxRunBytes))
	for i := range entries {
		p, _ := s.wal.At(lo + uint64(i))
		entries[i] = &pb.Entry{Term: &p.Term, Index: &p.Index}
	}
	return entries, nil
}

func (s storage) Term(index uint64) (uint64, error) {
	if p, ok := s.wal.At(index); ok {
		return p.Term, nil
	}
	if index < s.wal.Base().Index {
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

func (s storage) FirstIndex() (uint64, error)     { return s.base().Index + 1, nil }
func (s storage) LastIndex() (uint64, error)      { return s.wal.Last().Index, nil }
func (s storage) Snapshot() (*pb.Snapshot, error) { return s.snapshotAt(s.base()), nil }

// quietLogger drops Raft's commentary, which repeats at every tick of a
// campaign, and keeps its panics.
type quietLogger struct{ *raft.DefaultLogger }

var raftLogger = quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

func (quietLogger) Infof(string, ...any) {}
