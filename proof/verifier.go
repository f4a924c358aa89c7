package proof

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// Verifier checks checkpoints against one network's committees. It is safe for
// concurrent use.
type Verifier struct {
	shape   Shape
	genesis Header
	first   Committee
	dating  dating

	// Entry e ends epoch e. The list is only appended to, under mu. Readers take
	// no lock, as a client consults it for every answer.
	handovers atomic.Pointer[[]Handover]
	mu        sync.Mutex
}

// NewVerifier returns a verifier that trusts network and nothing else.
func NewVerifier(network *Network) *Verifier { return NewShapedVerifier(network, Standard) }

// NewShapedVerifier is NewVerifier for tests that use a tiny tree.
func NewShapedVerifier(network *Network, shape Shape) *Verifier {
	v := &Verifier{shape: shape, genesis: network.Genesis, first: network.Committee, dating: dating{network.MaxAge(), network.Genesis.Time}}
	v.handovers.Store(new([]Handover))
	// Network.Check reports a bad handover. Here it only leaves its epoch unknown.
	_ = v.Learn(network.Handovers...)
	return v
}

// NetworkID returns the ID of the network that the verifier trusts.
func (v *Verifier) NetworkID() Hash { return v.genesis.Network }

// Handovers returns every handover learned so far, oldest first.
func (v *Verifier) Handovers() []Handover { return slices.Clip(*v.handovers.Load()) }

// Handover returns the handover that ended an epoch, if that is known to be finished.
func (v *Verifier) Handover(epoch uint32) (Handover, bool) {
	handovers := v.Handovers()
	if uint64(epoch) >= uint64(len(handovers)) {
		return Handover{}, false
	}
	return handovers[epoch], true
}

// Epoch returns the newest epoch whose committee is known.
func (v *Verifier) Epoch() uint32 { return uint32(len(v.Handovers())) }

// Committee returns an epoch's committee, if it is known.
func (v *Verifier) Committee(epoch uint32) (Committee, bool) {
	return v.committee(v.Handovers(), epoch)
}

func (v *Verifier) committee(handovers []Handover, epoch uint32) (Committee, bool) {
	switch {
	case epoch == 0:
		return v.first, true
	case uint64(epoch) <= uint64(len(handovers)):
		return handovers[epoch-1].Next, true
	}
	return Committee{}, false
}

// Learn verifies handovers, oldest first, and trusts the committees that they
// name. Those already known may be repeated. Within one list a repeat must be
// an exact copy, so that the list costs one check of signatures for each epoch.
func (v *Verifier) Learn(handovers ...Handover) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	checked := map[uint32][]byte{}
	for _, h := range handovers {
		known := *v.handovers.Load()
		if h.NextCommittee != h.Next.Hash() {
			return invalid("handover: round %d does not name this committee", h.Round)
		}
		packed := h.Append(nil)
		if first, repeated := checked[h.Epoch]; repeated {
			if !bytes.Equal(first, packed) {
				return invalid("handover: the list has two that differ for epoch %d", h.Epoch)
			}
			continue
		}
		if err := h.Next.Check(); err != nil {
			return err
		}
		if err := v.check(known, h.Checkpoint, PublicKey.Verify); err != nil {
			return err
		}
		if int(h.Epoch) == len(known) {
			h.Votes = slices.Clone(h.Votes)
			v.handovers.Store(new(append(known, h)))
		}
		checked[h.Epoch] = packed
	}
	return nil
}

// VerifyVotes checks only that the committee of the checkpoint's epoch signed
// it, even if all of those keys have since retired. It is for a caller that
// ties old rounds to newer ones itself, or only passes them on. Others use Verify.
func (v *Verifier) VerifyVotes(c Checkpoint) (*Certified, error) {
	if err := v.VerifyVotesWith(c, PublicKey.Verify); err != nil {
		return nil, err
	}
	c.Votes = slices.Clone(c.Votes)
	return &Certified{shape: v.shape, dating: v.dating, checkpoint: c}, nil
}

// VerifyVotesWith is VerifyVotes with verify in place of PublicKey.Verify, for a
// caller that checks many rounds' signatures together.
func (v *Verifier) VerifyVotesWith(c Checkpoint, verify func(PublicKey, []byte, Signature) bool) error {
	return v.check(v.Handovers(), c, verify)
}

func (v *Verifier) check(handovers []Handover, c Checkpoint, verify func(PublicKey, []byte, Signature) bool) error {
	if c.Network != v.genesis.Network {
		return invalid("checkpoint: it is from network %s, not %s", c.Network, v.genesis.Network)
	}
	if c.Round == 0 {
		if c.Header != v.genesis || c.Ballot != (Ballot{}) || len(c.Votes) > 0 {
			return invalid("checkpoint: round 0 is not this network's genesis")
		}
		return nil
	}
	committee, ok := v.committee(handovers, c.Epoch)
	if !ok {
		return fmt.Errorf("round %d is %w (%d): fetch the handovers from epoch %d on", c.Round, ErrUnknownEpoch, c.Epoch, len(handovers))
	}
	if !withinEpoch(handovers, c.Header) {
		return invalid("checkpoint: round %d is not one that the committee of epoch %d may sign", c.Round, c.Epoch)
	}
	return committee.verifyVotes(c.commitMessage(), c.Votes, verify)
}

// withinEpoch keeps a committee to its own rounds, so that retired keys can
// neither sign later rounds nor name a second successor.
func withinEpoch(handovers []Handover, h Header) bool {
	if h.Epoch > 0 && h.Round <= handovers[h.Epoch-1].Round {
		return false
	}
	if int(h.Epoch) == len(handovers) {
		return true
	}
	last := handovers[h.Epoch].Header
	return h == last || h.Round < last.Round && h.NextCommittee.IsZero()
}

// Certified is a round whose certificate has been verified. Only a Verifier
// makes one. It is safe for concurrent use.
type Certified struct {
	shape      Shape
	dating     dating
	checkpoint Checkpoint
	memo       pathMemo
}

// Round returns the round's number.
func (c *Certified) Round() uint64 { return c.checkpoint.Round }

// Header returns the round's header.
func (c *Certified) Header() Header { return c.checkpoint.Header }

// Checkpoint returns the header and its certificate. Do not modify the votes.
func (c *Certified) Checkpoint() Checkpoint { return c.checkpoint }
