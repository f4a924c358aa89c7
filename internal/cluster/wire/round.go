package wire

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

func init() {
	Register[Agenda]()
	Register[Offer]()
	Register[Awaited]()
	Register[Pulse]()
	Register[PulseAnswer]()
	Register[Echo]()
	Register[Probe]()
	Register[ProbeAnswer]()
	Register[Health]()
	Register[Flooded]()
}

const (
	// MinPatience is how long every closed round waits for a shard's last step.
	MinPatience = 100 * time.Millisecond
	// MaxAhead is how far past the agenda's round a leader may label a slice.
	MaxAhead = 3
)

// Agenda tells one shard where the rounds stand. The sequencer sends it at each
// close and each seal, and repeats it in between.
type Agenda struct {
	Ballot    proof.Ballot
	Certified uint64 // the newest certified round
	// Cuts are the shard's in that round, and in each that has been sealed since.
	Cuts []proof.Position
	// Closed says that Round has closed, and waits for last steps.
	Closed bool
	// Patience is how long after its close Round is sure to wait for them.
	Patience time.Duration
	// ClosesIn is the time to the next close: Round's, or if that is Closed, the one
	// after. It is negative while a close is held up.
	ClosesIn time.Duration
	// Signature is the sequencer's, of Statement. With it a follower can pass the agenda on, and cannot invent one.
	Signature proof.Signature
}

// Statement is what the sequencer signs of an agenda for a shard.
func (a Agenda) Statement(network proof.Hash, shard uint16) []byte {
	a.Signature = proof.Signature{}
	return slices.Concat([]byte("keelstone/agenda"), Pack(1, []any{network, shard, a}))
}

// Round is the oldest round that is not sealed.
func (a *Agenda) Round() uint64 { return a.Certified + uint64(len(a.Cuts)) }

// Compare orders agendas by when they were made. Repeats are equal.
func (a *Agenda) Compare(b *Agenda) int {
	stage := func(a *Agenda) uint64 {
		if a.Closed {
			return 2*a.Round() + 1
		}
		return 2 * a.Round()
	}
	return cmp.Or(a.Ballot.Compare(b.Ballot), cmp.Compare(stage(a), stage(b)))
}

// Split hands the subtrees from First to the end of a shard's range to a new shard.
type Split struct {
	Shard uint16
	First uint8
}

// Offer is a slice that the sequencer may put in a round. A leader makes one
// after each step that five seats attest. The shard is the sender's.
type Offer struct {
	Ballot      proof.Ballot
	Round       uint64
	First, Last uint8
	// Parent and Before are the cut, and the digest of the roots, that it stands on.
	Parent proof.Position
	Before proof.Hash

	Cut   proof.Position
	Split *Split
	// A slice that adds no leaves has no Roots, and needs no Votes.
	Added  uint64
	Spends proof.Hash // see attest.Fact
	Roots  []proof.Hash
	Votes  []proof.Vote
	// Licences are for those of the Votes that checkers made.
	Licences []Licence
	// Final says that no further step will come, so the round need not wait for one.
	Final bool
	// NewLeader says that no round has reached the sender's term yet.
	NewLeader bool `cbor:",omitempty"`
	// Move covers the round, what the slice stands on, and the cut and roots that it leads to.
	Move MoveSignature
}

// Awaited is a certifier's word to a shard that the round after the newest certified one is
// being held for it. The leader answers with an Offer, which the certifier passes to the sequencer.
type Awaited struct{ Round uint64 }

// MoveSignature is a shard's word that a round may take it to a cut. See attest.Move.
type MoveSignature struct {
	Replica   uint8
	Signature proof.Signature
	// Cosignature is another replica's. It is zero in a shard of one.
	Cosignature Cosignature
}

// Cosignature is a replica's signature of an attest.Passage.
type Cosignature struct {
	_         struct{} `cbor:",toarray"`
	Replica   uint8
	Signature proof.Signature
}

// Pulse tells the sequencer whether a leader's work is late. The answer shows
// the leader how far away the sequencer is, and whether the trouble is its own.
type Pulse struct {
	Sent time.Duration // by the leader's clock
	Late bool
}

// PulseAnswer answers a Pulse.
type PulseAnswer struct {
	Sent       time.Duration
	OthersLate bool // most of the other shards are
	// Neighbours counts, for each replica of the leader's shard, the other shards' leaders on its machine.
	Neighbours [roster.MaxReplicas]uint8
	// Splits lists the shards that the sequencer's roster splits from the leader's.
	Splits []uint16
}

// Echo is sent straight back by a certifier, to show a replica how far away it is.
type Echo struct {
	Sent time.Duration // by the replica's clock
	// Laggard, from a leader, names the seat's checker if it has just been well behind
	// another seat's, and Lag says how far.
	Laggard string
	Lag     time.Duration
	// Checker, in the answer, names the node that checks the replica's shard for the seat, if any does.
	Checker string
	// Full, in the answer, says that this node has little room left to keep the shard's spends for the archive.
	Full bool `cbor:",omitempty"`
	// MarkSync and StepSync, in the answer, are how long the seat's disks lately took to sync a mark, and a
	// step's spends. The Echo itself waits for no disk. Only a network with an archive syncs steps.
	MarkSync, StepSync time.Duration `cbor:",omitempty"`
}

// Probe asks a gateway, a checker or a replica for a ProbeAnswer, which shows that the link works both ways.
type Probe struct {
	Sent time.Duration `cbor:",omitempty"` // by the asker's clock
}

// ProbeAnswer answers a Probe.
type ProbeAnswer Probe

// Health tells a leader how a follower would do in its place.
type Health struct {
	Fit     bool          // its log would let it stand for election
	Resting bool          // it failed as leader not long ago
	Cost    time.Duration // how badly it would serve, at its recent worst: see package lead
	Seats   uint8         // a bit for each seat that it reaches
	// Pauses is how much of the Cost is for its jitter.
	Pauses time.Duration `cbor:",omitempty"`
	// QuietGateways is how much of the Cost is for gateways that have been silent only briefly.
	QuietGateways time.Duration `cbor:",omitempty"`
	// Shortage is its own. The leader takes no spends that a majority has no room for.
	Shortage Shortage `cbor:",omitempty"`
}

// Shortage is how short a replica is of disk or memory. Greater is worse.
type Shortage uint8

// The shortages.
const (
	NoShortage Shortage = iota
	Strained            // it is close to its memory cap, which may pass with the spends in flight
	OutOfRoom           // waiting will not end it
)

// Flooded says that a leader is offered more than it can take. Its followers hear it so that
// the next leader starts at the rate that the shard has shown.
type Flooded struct {
	// Share is how many of every WholeShare new spends a gateway is to refuse at once.
	Share uint16
}

// WholeShare is the Share that stands for all spends.
const WholeShare = 10_000
