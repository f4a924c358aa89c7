package proof

import (
	"encoding/binary"
	"fmt"
)

// A proof that a state is unspent is true of its round, and says nothing of later ones. A confirmation
// shows that there were none when a nonce was drawn, whatever the client's clock says and whoever its gateway is.
//
// Five seats lock a round before it is certified. Any five seats share three with those, of which one
// is honest. That one names the round, or a later one, in every statement that it signs afterwards.
// So five statements that name no round after R show that none had been certified when the first was signed.
// That needs one process in each seat, which RootInGeneration sees to.

// ConfirmDomain starts the message that a certifier signs in a confirmation.
const ConfirmDomain = "keelstone/confirm1"

// ConfirmationSize is the length of a confirmation's binary form.
const ConfirmationSize = 1 + 4 + HashSize + Quorum*(1+8+len(Signature{}))

// Statement is one seat's word that it has locked no round after Round, and knows of none that is certified.
type Statement struct {
	Vote
	Round uint64
}

// Confirmation is a quorum's statements, sorted by seat, in answer to the nonces under Root.
type Confirmation struct {
	Epoch      uint32
	Root       Hash
	Statements [Quorum]Statement
}

// ConfirmMessage returns what a Statement signs.
func ConfirmMessage(network Hash, epoch uint32, root Hash, round uint64) []byte {
	m := make([]byte, 0, len(ConfirmDomain)+2*HashSize+4+8)
	m = append(append(m, ConfirmDomain...), network[:]...)
	m = append(binary.BigEndian.AppendUint32(m, epoch), root[:]...)
	return binary.BigEndian.AppendUint64(m, round)
}

// Round returns the highest round that a statement names. A proof must be from that round or a later one.
func (c Confirmation) Round() (highest uint64) {
	for _, s := range c.Statements {
		highest = max(highest, s.Round)
	}
	return highest
}

// Append appends the binary form.
func (c Confirmation) Append(dst []byte) []byte {
	dst = append(binary.BigEndian.AppendUint32(append(dst, Version), c.Epoch), c.Root[:]...)
	for _, s := range c.Statements {
		dst = append(binary.BigEndian.AppendUint64(append(dst, s.Signer), s.Round), s.Signature[:]...)
	}
	return dst
}

// ParseConfirmation reads the binary form. It verifies nothing.
func ParseConfirmation(b []byte) (Confirmation, error) {
	if err := checkVersion("confirmation", b); err != nil {
		return Confirmation{}, err
	}
	r := reader{rest: b}
	r.byte()
	c := Confirmation{Epoch: r.uint32(), Root: r.hash()}
	for i := range c.Statements {
		s := &c.Statements[i]
		s.Signer, s.Round, s.Signature = r.byte(), r.uint64(), Signature(r.take(len(Signature{})))
	}
	return c, r.finish("confirmation")
}

// Confirmed is a confirmation whose signatures have been verified. Only a Verifier
// makes one. It is safe for concurrent use.
type Confirmed struct {
	verifier *Verifier
	epoch    uint32
	root     Hash
	round    uint64
}

// VerifyConfirmation checks that the sitting committee signed c. It is ErrUnknownEpoch if a later one
// did, and ErrStale if an earlier one did, whose keys may be in anyone's hands.
// It costs five signature checks, so keep the result for the other lookups under its root.
func (v *Verifier) VerifyConfirmation(c Confirmation) (*Confirmed, error) {
	committee, known := v.Committee(c.Epoch)
	if !known {
		return nil, fmt.Errorf("the confirmation is %w (%d): fetch the handovers from epoch %d on", ErrUnknownEpoch, c.Epoch, v.Epoch())
	}
	if err := v.checkSitting(c.Epoch); err != nil {
		return nil, err
	}
	for i, s := range c.Statements {
		switch {
		case s.Signer >= CommitteeSize:
			return nil, invalid("confirmation: there is no certifier %d", s.Signer)
		case i > 0 && s.Signer <= c.Statements[i-1].Signer:
			return nil, invalid("confirmation: certifier %d is repeated or out of order", s.Signer)
		case !committee[s.Signer].Verify(ConfirmMessage(v.genesis.Network, c.Epoch, c.Root, s.Round), s.Signature):
			return nil, invalid("confirmation: certifier %d did not sign this", s.Signer)
		}
	}
	return &Confirmed{verifier: v, epoch: c.Epoch, root: c.Root, round: c.Round()}, nil
}

func (v *Verifier) checkSitting(epoch uint32) error {
	if sitting := v.Epoch(); epoch < sitting {
		return fmt.Errorf("%w: the confirmation is from epoch %d, and epoch %d has begun", ErrStale, epoch, sitting)
	}
	return nil
}

// Root returns the root of the nonces that the confirmation answers.
func (c *Confirmed) Root() Hash { return c.root }

// Covers checks that no round after this one had been certified when the nonce was drawn.
// What is unspent as of the round was then unspent. It is ErrStale if the round is too early.
func (c *Confirmed) Covers(round *Certified, nonce Nonce, path []byte) error {
	root, err := nonce.Root(path)
	if err != nil {
		return err
	}
	if root != c.root || nonce.IsZero() {
		return invalid("confirmation: it does not answer this lookup's nonce")
	}
	if err := c.verifier.checkSitting(c.epoch); err != nil { // a handover may have been learned since
		return err
	}
	h := &round.checkpoint.Header
	if h.Round < c.round {
		return fmt.Errorf("%w: it is as of round %d, and a certifier names round %d", ErrStale, h.Round, c.round)
	}
	// A committee can speak only of its own rounds. One that has locked its last round truly
	// has none later, while its successor goes on.
	if next := h.NextEpoch(); next != c.epoch {
		return fmt.Errorf("%w: the round after %d is for epoch %d to rule out, and the confirmation is from epoch %d", ErrStale, h.Round, next, c.epoch)
	}
	return nil
}
