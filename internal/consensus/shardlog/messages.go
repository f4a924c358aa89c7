package shardlog

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// Signal is any Raft message but an append. Its first fields are Raft's. A
// snapshot has no contents: LogTerm and Index give the base of the leader's log.
// In a heartbeat and its answer, Hint is the serial of a confirmation.
type Signal struct {
	_       struct{} `cbor:",toarray"`
	Type    pb.MessageType
	Term    uint64
	LogTerm uint64
	Index   uint64
	Hint    uint64
	Reject  bool

	Mark    uint64           // in a heartbeat or its answer: the sender's, which shows a follower's lag and marks nothing
	Mandate *fence.Mandate   // in a request for votes, and in a heartbeat
	Ack     *fence.Signature // in an acknowledgement of an entry of the leader's term: see fence.Ack
}

// Append carries at most one entry, so that the entry's
// data is never copied into a larger message.
type Append struct {
	Term      uint64     `cbor:"1,keyasint"`
	AfterTerm uint64     `cbor:"2,keyasint"` // the position that the follower must hold
	After     uint64     `cbor:"3,keyasint"`
	Mark      uint64     `cbor:"4,keyasint"` // as in a heartbeat
	EntryTerm uint64     `cbor:"5,keyasint"` // zero if there is no entry
	Sum       uint32     `cbor:"6,keyasint"`
	Previous  proof.Hash `cbor:"8,keyasint,omitzero"`  // the link of After: see links.go
	Unlinked  bool       `cbor:"9,keyasint,omitempty"` // the entry is an earlier release's
	wire.Bulk
}

// Fetch asks a peer for its copy of an entry or, with Peek, only whether its log reaches that far.
type Fetch struct {
	Position proof.Position
	Peek     bool
}

// Fetched answers a Fetch.
type Fetched struct {
	Position proof.Position
	Held     bool
	Base     proof.Position // of the peer's log
	wire.Bulk
}

func init() {
	wire.Register[Signal]()
	wire.Register[Append]()
	wire.Register[Fetch]()
	wire.Register[Fetched]()
	wire.Register[TraceRequest]()
	wire.Register[Trace]()
}

// Raft numbers its members from one.
func raftID(replica int) uint64 { return uint64(replica) + 1 }
func replicaOf(id uint64) int   { return int(id) - 1 }

// nobody is replicaOf(raft.None).
const nobody = -1

func signalOf(m *pb.Message) *Signal {
	return &Signal{Type: m.GetType(), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Hint: m.GetRejectHint(), Reject: m.GetReject()}
}

func (s *Signal) position() proof.Position { return proof.Position{Term: s.LogTerm, Index: s.Index} }

func (s *Signal) message(from, to int) *pb.Message {
	return &pb.Message{
		Type: s.Type.Enum(), From: new(raftID(from)), To: new(raftID(to)), Term: new(s.Term),
		LogTerm: new(s.LogTerm), Index: new(s.Index), RejectHint: new(s.Hint), Reject: new(s.Reject),
	}
}

func (a *Append) message(from, to int) *pb.Message {
	m := &pb.Message{
		Type: pb.MsgApp.Enum(), From: new(raftID(from)), To: new(raftID(to)), Term: new(a.Term),
		LogTerm: new(a.AfterTerm), Index: new(a.After),
	}
	if a.EntryTerm != 0 {
		m.Entries = []*pb.Entry{{Term: new(a.EntryTerm), Index: new(a.After + 1)}}
	}
	return m
}
