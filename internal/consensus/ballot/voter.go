package ballot

import (
	"errors"
	"fmt"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// Reasons for not voting that say nothing against the message itself.
var (
	// ErrPromised: the message is not of the promised ballot.
	ErrPromised = errors.New("another ballot has been promised")
	// ErrPassed: the certifier has already gone past that round in this ballot.
	ErrPassed = errors.New("the round is not above this certifier's tip")
	// ErrEarly: the certifier has yet to vote for the header's parent.
	ErrEarly = errors.New("the parent is above this certifier's tip")
)

// Tip is the newest header that a certifier has voted for in the promised
// ballot, or has adopted as prepared in it. The zero Tip is none.
type Tip struct {
	Round uint64
	Hash  proof.Hash
}

func tipOf(h proof.Header) Tip { return Tip{h.Round, h.Hash()} }

// State is all that a certifier must remember of an epoch.
type State struct {
	Promise proof.Ballot
	// Generation is the only one in which it signs for the promised ballot.
	Generation uint64 `cbor:",omitempty"`
	Tip        Tip
	// Lock is the highest prepare certificate committed to. Nil is the base.
	Lock *Prepared
	// Floor is the lowest base that it builds on. It is zero until a Release.
	Floor Rank
}

// Promised returns the promise with its generation.
func (s State) Promised() Promise { return Promise{s.Promise, s.Generation} }

// Rank is what a certifier's status shows: its lock's, or its floor if that is higher.
func (s State) Rank() Rank { return higher(s.Lock.Rank(), s.Floor) }

// Output is what a Voter asks of its caller.
type Output struct {
	// Changed says that State changed.
	Changed bool
	// Sign lists statements to sign, but only once State is durable as it now
	// stands, or later. That may mean waiting for an earlier change's sync.
	Sign [][]byte
}

// Voter is one certifier's side of one epoch. A call that returns an error
// changes nothing.
type Voter struct {
	// Epoch is In the generation that the certifier has installed. It signs in no other.
	Epoch Epoch
	State State
}

// Open promises ballot b, and asks for a status to be signed. The caller has
// checked that b's owner opened it, in the voter's generation.
func (v *Voter) Open(b proof.Ballot) (Output, error) {
	changed := b.Compare(v.State.Promise) > 0 && v.Raise(Promise{b, v.Epoch.generation})
	if !v.promised(b) {
		return Output{}, ErrPromised
	}
	return Output{Changed: changed, Sign: [][]byte{v.Epoch.StatusStatement(b, v.State.Rank())}}, nil
}

// Raise takes up a promise that rules out more than the voter's own, and reports whether it did.
//
// A newcomer's former self signed only in generations before its own. So by keeping the earliest
// generation that any peer shows for a ballot, it signs in no ballot in which that one may have.
func (v *Voter) Raise(p Promise) bool {
	if p.Compare(v.State.Promised()) <= 0 {
		return false
	}
	if p.Ballot != v.State.Promise {
		v.State.Tip = Tip{}
	}
	v.State.Promise, v.State.Generation = p.Ballot, p.Generation
	return true
}

func (v *Voter) promised(b proof.Ballot) bool {
	return v.State.Promised() == Promise{b, v.Epoch.generation} && b != proof.Ballot{}
}

// Proposal is a header that a sequencer wants prepared.
type Proposal struct {
	// Base is the sequencer's highest prepare certificate, or the epoch's base.
	Base Prepared
	// Statuses justify a Base from a lower ballot.
	Statuses []Status
	// Parent is set unless Block is Base's, or its child.
	Parent *chain.Block
	Block  chain.Block
	// Evidence accounts for Block's roots, and Moves for its cut, unless Block is Base's.
	Evidence []attest.Evidence
	Moves    []wire.MoveSignature
	// Next is set if Block ends the epoch.
	Next *proof.Committee
}

// Judge decides on what the protocol cannot see in a well-formed child: its
// evidence, its time and the committee that it names.
type Judge func(parent chain.Block, p *Proposal) error

// Prepare votes for a header in ballot b. An error from judge is returned as it is.
func (v *Voter) Prepare(b proof.Ballot, p *Proposal, judge Judge) (Output, error) {
	if !v.promised(b) {
		return Output{}, ErrPromised
	}
	header := p.Block.Header
	vote := Output{Sign: [][]byte{v.Epoch.PrepareStatement(b, header)}}
	if tipOf(header) == v.State.Tip {
		return vote, nil
	}
	if !v.Epoch.holds(header) {
		return Output{}, fmt.Errorf("round %d is not in epoch %d", header.Round, v.Epoch.Number)
	}
	// The tip may skip forward to any header prepared in this ballot.
	tip := v.State.Tip
	if p.Base.Ballot == b && p.Base.Block.Header.Round > tip.Round {
		tip = tipOf(p.Base.Block.Header)
	}
	var err error
	if tip == (Tip{}) {
		err = v.checkFirst(b, p, judge)
	} else {
		err = v.checkLater(tip, p, judge)
	}
	if err != nil {
		return Output{}, err
	}
	v.State.Tip, vote.Changed = tipOf(header), true
	return vote, nil
}

// checkFirst applies the rule for a certifier's first header in a ballot: it is
// a base that outranks five locks, or that base's child.
func (v *Voter) checkFirst(b proof.Ballot, p *Proposal, judge Judge) error {
	if p.Parent != nil {
		return ErrEarly
	}
	if err := v.Epoch.justifies(b, p.Base.Rank(), p.Statuses); err != nil {
		return err
	}
	if p.Base.Rank().Compare(v.State.Floor) < 0 {
		return errors.New("the first header's base ranks below a certified round")
	}
	if err := v.Epoch.verifyBase(&p.Base); err != nil {
		return err
	}
	if p.Block.Header == p.Base.Block.Header {
		return nil // an honest certifier judged it when it was first prepared
	}
	return v.checkChild(p.Base.Block, p, judge)
}

// checkLater applies the rule for every other header: it is the tip's child.
func (v *Voter) checkLater(tip Tip, p *Proposal, judge Judge) error {
	switch round := p.Block.Header.Round; {
	case round <= tip.Round:
		return ErrPassed
	case round > tip.Round+1:
		return ErrEarly
	}
	parent := p.Base.Block
	if p.Parent != nil {
		parent = *p.Parent
	}
	if tipOf(parent.Header) != tip {
		return fmt.Errorf("round %d does not stand on this certifier's tip", p.Block.Header.Round)
	}
	if tip != v.State.Tip {
		if err := v.Epoch.Verify(&p.Base); err != nil {
			return err
		}
	}
	if err := parent.Check(); err != nil {
		return err
	}
	return v.checkChild(parent, p, judge)
}

func (v *Voter) checkChild(parent chain.Block, p *Proposal, judge Judge) error {
	if err := p.Block.CheckChild(parent); err != nil {
		return err
	}
	if err := (chain.Round{Block: p.Block, Next: p.Next}).Check(); err != nil {
		return err
	}
	// Every client keeps each handover for good, so none may be had for nothing.
	if p.Next != nil && *p.Next == v.Epoch.Committee {
		return fmt.Errorf("round %d hands over to the committee that is in office", p.Block.Header.Round)
	}
	return judge(parent, p)
}

// justifies checks that a quorum promised b with locks no higher than base.
func (e Epoch) justifies(b proof.Ballot, base Rank, statuses []Status) error {
	if base.Ballot.Compare(b) >= 0 {
		return errors.New("the first header's base is not from a lower ballot")
	}
	if len(statuses) < proof.Quorum {
		return fmt.Errorf("the first header has %d statuses, want %d", len(statuses), proof.Quorum)
	}
	for i, s := range statuses {
		if i > 0 && s.Signer <= statuses[i-1].Signer {
			return fmt.Errorf("the status of certifier %d is repeated or out of order", s.Signer)
		}
		if s.Lock.Compare(base) > 0 {
			return fmt.Errorf("the lock of certifier %d outranks the first header's base", s.Signer)
		}
	}
	for _, s := range statuses {
		if !e.signed(s.Vote, e.StatusStatement(b, s.Lock)) {
			return fmt.Errorf("certifier %d did not sign that status", s.Signer)
		}
	}
	return nil
}

// Lock locks a prepare certificate of ballot b, and asks for a lock vote. The caller has checked its endorsement.
func (v *Voter) Lock(b proof.Ballot, p *Prepared) (Output, error) {
	if !v.promised(b) {
		return Output{}, ErrPromised
	}
	if p.Ballot != b || p.Generation != v.Epoch.generation {
		return Output{}, errors.New("the prepare certificate is of another ballot")
	}
	if err := v.Epoch.Verify(p); err != nil {
		return Output{}, err
	}
	return Output{Changed: v.raiseLock(p), Sign: [][]byte{v.Epoch.LockStatement(b, p.Block.Header)}}, nil
}

// Commit returns the statements that certify each of p's blocks, oldest first, if five have locked p.
// They rest on those five's state and not on the signer's, so they need wait for no sync.
func (e Epoch) Commit(b proof.Ballot, p *Prepared, locked []proof.Vote) ([][]byte, error) {
	if err := e.Committee.VerifyVotes(e.In(p.Generation).LockStatement(b, p.Block.Header), locked); err != nil {
		return nil, fmt.Errorf("the lock votes: %w", err)
	}
	if err := e.checkAncestry(p); err != nil { // the votes say nothing of the ancestors that came with them
		return nil, err
	}
	return e.CommitStatements(b, p), nil
}

// Adopt raises the lock to a peer's, which makes a certifier that may have lost
// state no less strict than it was. The lock's five votes prove its ballot, so
// that is promised too. The caller has checked the lock's endorsement.
func (v *Voter) Adopt(lock *Prepared) (Output, error) {
	if lock.Rank().Compare(v.State.Lock.Rank()) <= 0 {
		return Output{}, nil
	}
	if err := v.Epoch.Verify(lock); err != nil {
		return Output{}, err
	}
	before := v.State
	v.Raise(Promise{lock.Ballot, lock.Generation})
	if header := lock.Block.Header; lock.Ballot == v.State.Promise && header.Round > v.State.Tip.Round {
		v.State.Tip = tipOf(header) // a lock binds only later ballots, and this keeps a rival out of its own
	}
	v.raiseLock(lock)
	return Output{Changed: v.State != before}, nil
}

// Release gives up a lock that has no endorsement, and is stranded above
// certified, the newest certified round. Only stored state of
// version 1 holds a lock with no endorsement, and that may have come from a liar
// who left out its ancestors. Nobody else need have them, so with three such
// locks no ballot would ever find a base.
//
// Nothing on the disk tells that lock from one that a lying sequencer had
// certified in secret. So past certified, the rounds up to the lock are kept only
// by shard 0's log, which holds all that an honest sequencer sent a Commit for.
// Up to certified, the floor keeps them whatever the sequencer does. It takes the
// lock's place in the status, since other certifiers judge a base by statuses alone.
func (v *Voter) Release(certified chain.Round) Output {
	lock := v.State.Lock
	if lock == nil || lock.Endorsement != nil || !v.Epoch.Stranded(lock, certified.Header) {
		return Output{}
	}
	v.State.Lock = nil
	if v.Epoch.holds(certified.Header) {
		v.State.Floor = Rank{certified.Certificate.Ballot, certified.Header.Round}
	}
	return Output{Changed: true}
}

func (v *Voter) raiseLock(p *Prepared) bool {
	if p.Rank().Compare(v.State.Lock.Rank()) <= 0 {
		return false
	}
	v.State.Lock = p
	return true
}
