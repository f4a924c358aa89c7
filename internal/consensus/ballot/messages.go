package ballot

import (
	"crypto"
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/proof"
)

func init() {
	wire.Register[Open]()
	wire.Register[Prepare]()
	wire.Register[Commit]()
	wire.Register[Promised]()
	wire.Register[PrepareVote]()
	wire.Register[LockVote]()
	wire.Register[CommitVote]()
	wire.Register[Refusal]()
	wire.Register[Wait]()
	wire.Register[Waited]()
}

// Open starts a ballot. It is signed so that certifiers can show it to others
// and cannot invent one. Every other message of the ballot carries it, for a
// certifier that missed it. The answer is Promised or Refusal.
type Open struct {
	Epoch      uint32
	Ballot     proof.Ballot
	Generation uint64 `cbor:",omitempty"`
	Owner      string // the replica, or the operator, that may send the ballot's messages
	Signature  proof.Signature
}

// SignOpen returns the Open of a ballot. key is the owner's. If that fails, no seat heeds the Open.
func SignOpen(e Epoch, b proof.Ballot, owner string, key crypto.Signer) Open {
	signature, _ := signing.By(key, e.openStatement(b))
	return Open{e.Number, b, e.generation, owner, signature}
}

// Promise is what a seat promises by heeding o.
func (o *Open) Promise() Promise { return Promise{o.Ballot, o.Generation} }

// sequencerNamed finds a node whose role lets it sequence. A seat's key, which may be a liar's, opens and endorses nothing.
func sequencerNamed(r *roster.Roster, name string) (roster.Node, bool) {
	n, _ := r.Node(name)
	return n, n.Role == roster.Aggregator || n.Role == roster.Operator
}

// Verify checks that the ballot's owner opened it, in this epoch,
// with its present key or a former one. That suits stored state. See Current.
func (o *Open) Verify(e Epoch, r *roster.Roster) error {
	if err := o.checkForm(e); err != nil {
		return err
	}
	if _, ok := sequencerNamed(r, o.Owner); !ok {
		return fmt.Errorf("%s did not open this ballot", o.Owner)
	}
	if err := r.Verify(o.Owner, e.In(o.Generation).openStatement(o.Ballot), o.Signature[:]); err != nil {
		return fmt.Errorf("the ballot is %w", err)
	}
	return nil
}

// Current checks that the ballot may be heeded at this time. A former key opens
// nothing. Attempts have the same ceiling as terms, which rises with the clock,
// so whoever takes the highest is soon outbid and no attempt wraps around.
func (o *Open) Current(e Epoch, r *roster.Roster, now time.Time) error {
	if err := o.checkForm(e); err != nil {
		return err
	}
	if o.Ballot.Attempt > fence.Ceiling(now, 0) {
		return fmt.Errorf("attempt %d is over the ceiling", o.Ballot.Attempt)
	}
	owner, ok := sequencerNamed(r, o.Owner)
	if !ok || !owner.SignedNow(e.In(o.Generation).openStatement(o.Ballot), o.Signature[:]) {
		return fmt.Errorf("the present key of %s did not open this ballot", o.Owner)
	}
	return nil
}

func (o *Open) checkForm(e Epoch) error {
	if o.Epoch != e.Number {
		return fmt.Errorf("the ballot is of epoch %d, not %d", o.Epoch, e.Number)
	}
	return nil
}

// Prepare asks for a PrepareVote. The other answer is Refusal.
type Prepare struct {
	Open     Open
	Proposal Proposal
}

// Commit asks for a LockVote, and once it has Locked for a CommitVote. The other answer is Refusal. SignCommit makes one.
type Commit struct {
	Open     Open
	Prepared Prepared
	// Locked are five lock votes for Prepared, which show that it can no longer be abandoned. With them, its Headers are enough.
	Locked []proof.Vote `cbor:",omitempty"`
	// Certified are the last few rounds before it, less those that the seat Keeps.
	// If the sequencer is lost, whoever holds a lock
	// must also hold the certificates that it stands on: they cannot be made again.
	Certified []chain.Round `cbor:",omitempty"`
}

// Wait says that a round would be sealed with this cut, if it were not held. The answer is Waited.
type Wait struct {
	Open  Open
	Round uint64
	Cut   proof.Cut
	// Excused says that three seats are away or cannot attest, so no shard is to blame for the wait.
	Excused bool `cbor:",omitempty"`
}

// Waited answers a Wait. Its Holds say whether the round is still held.
type Waited struct {
	Reply
	// Offers are those that shards have sent this certifier, and that would end its holds.
	Offers []ShardOffer `cbor:",omitempty"`
}

// ShardOffer is an offer that comes by way of a certifier.
type ShardOffer struct {
	Shard uint16
	Offer wire.Offer
}

// MaxClockLead is how far ahead of a certifier's clock a header may be dated,
// unless it is dated no later than its parent.
const MaxClockLead = proof.MaxClockLead

// Reply starts each answer in a ballot.
type Reply struct {
	Epoch  uint32
	Ballot proof.Ballot
	// Clock is the certifier's, in Unix milliseconds.
	Clock int64
	// Approves is the hash of a committee that it would hand over to, or zero.
	Approves proof.Hash
	// Honours lists the restarts that it agrees to, of those that have yet to happen.
	Honours []roster.Restart `cbor:",omitempty"`
	// Holds lists the dues that the next few rounds must meet to get its vote.
	Holds []fence.Hold `cbor:",omitempty"`
	// Unable lists those of their shards that its seat cannot attest for. Their holds do not run out.
	Unable []uint16 `cbor:",omitempty"`
	// Keeps is the newest certified round that it has with the MaxAncestors before it, or zero.
	Keeps uint64 `cbor:",omitempty"`
}

// Promised carries a status, and the lock and floor whose higher rank it signs.
type Promised struct {
	Reply
	Lock      *Prepared
	Floor     Rank `cbor:",omitzero"`
	Signature proof.Signature
}

// PrepareVote answers the Prepare of a round.
type PrepareVote struct {
	Reply
	Round     uint64
	Signature proof.Signature
}

// LockVote answers the Commit of a round that is not yet shown to be locked. No client takes it for anything.
type LockVote struct {
	Reply
	Round     uint64
	Signature proof.Signature
}

// CommitVote answers the Commit of a round that five have locked, with a signature for each block.
type CommitVote struct {
	Reply
	Round      uint64
	Signatures []proof.Signature
	// Kept is the last of the Commit's Certified rounds, or of those that it kept already. The certifier has synced them.
	Kept uint64
}

// MaxReason bounds Refusal.Reason.
const MaxReason = 256

// Refusal says that a certifier will not vote: either it has promised the
// higher ballot in Beaten, or the message for Round is wrong, for Reason.
type Refusal struct {
	Reply
	Beaten *Open
	Round  uint64
	Reason string
}
