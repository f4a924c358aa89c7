package plain

import (
	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

const (
	preVote = iota
	preVoteGranted
	invitation
	heartbeat
	alive
	compacted
	stored
	gap
)

// Signal is any message but an append.
type Signal struct {
	_                                 struct{} `cbor:",toarray"`
	Type                              uint8
	Term, LogTerm, Index, Mark, Epoch uint64
	Fit                               bool
}

// Append carries the leader's mark and at most one entry, so that the entry's
// data is never copied into a larger message.
type Append struct {
	Term      uint64 `cbor:"1,keyasint"`
	AfterTerm uint64 `cbor:"2,keyasint"` // the position that the follower must hold
	After     uint64 `cbor:"3,keyasint"`
	Mark      uint64 `cbor:"4,keyasint"`
	EntryTerm uint64 `cbor:"5,keyasint"` // zero if there is no entry
	Epoch     uint64 `cbor:"7,keyasint"`
	Sum       uint32 `cbor:"6,keyasint"`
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
	wire.Register[Signal](90, wire.Control, roster.Aggregator)
	wire.Register[Append](91, wire.Data, roster.Aggregator)
	wire.Register[Fetch](92, wire.Control, roster.Aggregator)
	wire.Register[Fetched](93, wire.Data, roster.Aggregator)
}

const nobody = -1

func (s *Signal) position() proof.Position { return proof.Position{Term: s.LogTerm, Index: s.Index} }
