package wire

import (
	"time"

	"encoding/binary"
	"errors"
	"slices"

	"keelstone.example/keelstone/proof"
)

func init() {
	Register[Submit]()
	Register[Lookup]()
	Register[Answers]()
	Register[Status]()
	Register[Archived]()
}

// Submit hands up to MaxEntrySpends unchecked spends to a shard's leader. Data
// holds one spend for each tag. Each tag gets at most one Accepted and then
// one final answer, unless messages are lost or the leader dies. Submitting a
// spend again is always safe.
type Submit struct {
	Tags []uint64
	// Withheld is how many spends the gateway has refused for the leader since its last Submit. See Flooded.
	Withheld uint32
	// Full says that the gateway is refusing spends itself, so that the leader sees only a part of a surge.
	Full bool `cbor:",omitempty"`
	// Suspects marks the spends whose callers have lately sent a forgery. It may be shorter than Tags.
	Suspects []bool `cbor:",omitempty"`
	// Prompt asks the leader not to wait for its beat, as a client waits for an acceptance.
	Prompt bool `cbor:",omitempty"`
	Bulk
}

// Lookup asks any ready replica for proofs as of MinRound or
// later. It waits briefly for that round. Data holds one state ID for each tag,
// up to MaxEntrySpends. Each tag gets Proof, Pending, Refused or Again.
type Lookup struct {
	Tags     []uint64
	MinRound uint64
	// MinIndex has the replica wait until it has read its log that far, or has a round after MinRound.
	MinIndex uint64 `cbor:",omitempty"`
	// Owed marks lookups for the outcomes of spends that the shard accepted. They
	// stand in for answers that were promised, and do not give way to new spends.
	Owed bool
	// Outcomes marks owed lookups that need only MinRound, however old that is. A replica that lags answers them too.
	Outcomes bool `cbor:",omitempty"`
	// Stranded says that rounds are paused, or that the shard has long had no leader. A replica
	// that is behind may then be unable to catch up, so it proves the states that it has as spent.
	Stranded bool `cbor:",omitempty"`
	Bulk
}

// Answers carries answers to a gateway. Data is read with NextAnswer.
type Answers struct {
	// Checkpoint is the certified round that every proof in Data is cut from.
	// It is nil if there are none.
	Checkpoint *proof.Checkpoint
	// LogEnd is how far the replica had read its log. A state that gets Proof, not Pending, has no undecided spend up to there.
	LogEnd uint64 `cbor:",omitempty"`
	Bulk
}

// MarshalBinary takes the place of CBOR, which would spend longer on the checkpoint's fields than a gateway does on ten answers.
func (m *Answers) MarshalBinary() ([]byte, error) {
	head := binary.BigEndian.AppendUint64(nil, m.LogEnd)
	if m.Checkpoint != nil {
		head = m.Checkpoint.Append(slices.Grow(head, proof.MaxCheckpointSize))
	}
	return head, nil
}

// UnmarshalBinary undoes MarshalBinary.
func (m *Answers) UnmarshalBinary(head []byte) error {
	n, err := binary.Decode(head, binary.BigEndian, &m.LogEnd)
	if err == nil && n < len(head) {
		m.Checkpoint = new(proof.Checkpoint)
		*m.Checkpoint, err = proof.ParseCheckpoint(head[n:])
	}
	return err
}

// Kind says what an answer means, and what its body holds.
type Kind uint8

// The kinds of answer.
const (
	Accepted Kind = iota + 1 // interim; the body is read with ParseAccepted
	Bound                    // a state proof: the state is bound to this spend's payload
	Conflict                 // a state proof: it is bound to another
	Expired                  // a state proof: unspent, at or after the spend's deadline or last round
	Proof                    // a state proof, for a lookup
	Pending                  // Proof, from a replica that had a spend of the state logged and undecided when it was asked
	Refused                  // this submission logged nothing; the body is one Reason byte
	Again                    // this submission logged nothing; send it again, to the shard's present leader
	Unknown                  // it may have been logged; send it again
	Marked                   // interim, and not for the client: it is in a marked entry, and its acceptance waits for a step. The body is as for Accepted
)

// Reason says why a request was refused.
type Reason uint8

// The reasons for a refusal.
const (
	Invalid    Reason = iota + 1 // the signature does not verify on this network
	Overloaded                   // more than can be certified in time, or too many disk reads
	Full                         // out of memory or disk
	NoQuorum                     // rounds are paused
	TooLate                      // the spend's last round is before the deadline that it would get
	Unsure                       // the shard may have been restarted elsewhere, or may have accepted a spend of a lookup's state
)

// Answer is one record of Answers.Data.
type Answer struct {
	Tag  uint64
	Kind Kind
	Body []byte
}

// AnswerHead is the length of a record without its body.
const AnswerHead = 8 + 1 + 2

// AppendAnswer appends one record.
func AppendAnswer(dst []byte, tag uint64, kind Kind, body []byte) []byte {
	dst = append(binary.BigEndian.AppendUint64(dst, tag), byte(kind))
	return append(binary.BigEndian.AppendUint16(dst, uint16(len(body))), body...)
}

// NextAnswer returns the first record of data, and the rest.
func NextAnswer(data []byte) (a Answer, rest []byte, err error) {
	if len(data) >= AnswerHead {
		if end := AnswerHead + int(binary.BigEndian.Uint16(data[9:])); end <= len(data) {
			return Answer{binary.BigEndian.Uint64(data), Kind(data[8]), data[AnswerHead:end:end]}, data[end:], nil
		}
	}
	return Answer{}, nil, errors.New("answer is cut short")
}

// AcceptedBody returns the body of an Accepted answer.
func AcceptedBody(at proof.Position, deadline uint64) []byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 24), at.Term)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, at.Index), deadline)
}

// ParseAccepted returns an accepted spend's log position and deadline round.
func ParseAccepted(body []byte) (at proof.Position, deadline uint64, err error) {
	if len(body) != 24 {
		return at, 0, errors.New("accepted answer has the wrong length")
	}
	at = proof.Position{Term: binary.BigEndian.Uint64(body), Index: binary.BigEndian.Uint64(body[8:])}
	return at, binary.BigEndian.Uint64(body[16:]), nil
}

// Status is sent to every gateway four times a second, and when it changes.
type Status struct {
	Ready bool   // caught up and fresh
	Round uint64 // the newest certified round applied
	// Held says why a node is kept from its work: it may have gone back in time (see package vouch), its roster is old, or its disk is short.
	Held string `cbor:",omitempty"`
	// Release names the build that the node runs.
	Release string
	// Clock is the node's wall clock, in Unix milliseconds.
	Clock int64 `cbor:",omitempty"`
	// QuorumStart says that a certifier's operator has approved starting on a quorum after a full stop.
	QuorumStart bool `cbor:",omitempty"`
	// The rest is about replicas. Of two that claim to lead, the higher Term does.
	Leader   bool
	Term     uint64
	Refusing Reason // why the leader takes no new spends; zero if it does
	// Sequencer says that the replica has the committee's lease.
	Sequencer bool `cbor:",omitempty"`
	// CatchingUp says that the leader works off an outage's backlog, so its proofs are late but will come.
	CatchingUp bool `cbor:",omitempty"`
	// Wait is how long the leader expects a new spend to queue.
	Wait time.Duration `cbor:",omitempty"`
	// Hindrance says why the replica could serve nobody as leader, if that is so.
	Hindrance string `cbor:",omitempty"`
	// Doing says how far a replica that cannot serve yet, or a certifier that is rejoining, has come.
	Doing    string `cbor:",omitempty"`
	Archived Archived
	Forecast Forecast `cbor:",omitzero"`
	// Repairs is a certifier's.
	Repairs Repairs `cbor:",omitzero"`
	// And this about checkers. A gateway's Shards are those whose leaders it hears.
	Duty   Duty
	Shards []uint16
}

// Duty is how far a checker is from working.
type Duty uint8

// The duties.
const (
	Unbriefed  Duty = iota // it does not hear from its voter
	Unapproved             // its seat does not license its key
	Checking
)

// Archived is what a replica knows of its shard's archive. It tells checkers and its peers too.
type Archived struct {
	Place    string // the archive that the rest is about
	Unread   bool   // the replica has not read it yet, so Round says nothing
	Round    uint64 // the archive lacks nothing of the shard up to here
	OfRounds bool   // nor any of those rounds, which only a replica that knows itself a candidate reads back
	Settled  uint64 // the index up to which the archive needs the log no more
	GapEnd   uint64 // but it lacks some of the log up to this index, which this replica could not give it
	Based    bool   // the replica has read back all else that a recovery needs
	Baseless uint16 // subtrees that it knows to need a new base
	Hole     string // what it found missing or damaged, until all is mended. With Based, no recovery needs that.
	FewFiles bool   // the archive's file system will soon have room for no more files
	// Trouble says why the replica cannot write or read it just now.
	Trouble string `cbor:",omitempty"`
}
