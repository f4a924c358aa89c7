// Package chain defines a round as the servers pass it around: its header
// together with everything that the header commits to by hash, which is all
// that it takes to build or check the next round.
//
// Blocks are immutable. They share their Roots, Cut and Frontier freely.
package chain

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"keelstone.example/keelstone/internal/crypto/hashbatch"
	"keelstone.example/keelstone/proof"
)

// Block is a round that may not be certified yet.
type Block struct {
	Header   proof.Header
	Cut      proof.Cut
	Roots    *proof.Roots
	Frontier []proof.Hash // behind Header.History: it covers the earlier rounds only
}

// Genesis returns round 0. time is in Unix milliseconds.
func Genesis(network proof.Hash, time int64, cut proof.Cut, roots *proof.Roots, leaves uint64) Block {
	return Block{Cut: cut, Roots: roots, Header: proof.Header{
		Network: network, Time: time, Root: hashbatch.Root(roots), Leaves: leaves,
		History: proof.HistoryRoot(nil), Cut: cut.Hash(),
	}}
}

// ThinGenesis returns round 0 as far as the network's public file tells.
func ThinGenesis(network *proof.Network) (Block, error) {
	for shards := 1; shards <= proof.Subtrees; shards++ {
		if cut := proof.EvenCut(shards); cut.Hash() == network.Genesis.Cut {
			return Block{Header: network.Genesis, Cut: cut}, nil
		}
	}
	return Block{}, errors.New("the network's genesis does not share the subtrees evenly among its shards")
}

// Child builds the next round, dated no earlier than b. leaves is the new
// total. next is nil, except to make the child its epoch's last round.
func (b Block) Child(time int64, cut proof.Cut, roots *proof.Roots, leaves uint64, next *proof.Committee) Block {
	frontier := proof.ExtendHistory(b.Frontier, b.Header)
	header := proof.Header{
		Network: b.Header.Network, Epoch: b.NextEpoch(), Round: b.Header.Round + 1, Time: max(time, b.Header.Time),
		Previous: b.Header.Hash(), Root: hashbatch.Root(roots), Leaves: leaves,
		History: proof.HistoryRoot(frontier), Cut: cut.Hash(),
	}
	if next != nil {
		header.NextCommittee = next.Hash()
	}
	return Block{Header: header, Cut: cut, Roots: roots, Frontier: frontier}
}

// NextEpoch returns the epoch of b's child.
func (b Block) NextEpoch() uint32 {
	if b.Header.NextCommittee.IsZero() {
		return b.Header.Epoch
	}
	return b.Header.Epoch + 1
}

// Check reports a part that is not the one that the header names. It is safe
// on a block from anyone, and must pass before any other method is used on one.
func (b Block) Check() error {
	if b.Thin() {
		return fmt.Errorf("round %d: the subtree roots are missing", b.Header.Round)
	}
	return b.checkParts()
}

// Thin reports whether the block lacks its Roots. Only recent rounds are stored
// with them, since they are most of a round's size.
func (b Block) Thin() bool { return b.Roots == nil }

// AddsNothing reports whether b is known to add no leaf to the subtrees first to
// last of parent. If either is thin, that is known only of the whole tree.
func (b Block) AddsNothing(parent Block, first, last uint8) bool {
	if b.Thin() || parent.Thin() {
		return b.Header.Root == parent.Header.Root
	}
	return slices.Equal(b.Roots[first:int(last)+1], parent.Roots[first:int(last)+1])
}

// checkParts is Check for a block that may be thin.
func (b Block) checkParts() error {
	h := b.Header
	if err := b.Cut.Check(); err != nil {
		return fmt.Errorf("round %d: %w", h.Round, err)
	}
	switch {
	case b.Cut.Hash() != h.Cut:
		return fmt.Errorf("round %d: the cut does not match the header", h.Round)
	case !b.Thin() && hashbatch.Root(b.Roots) != h.Root:
		return fmt.Errorf("round %d: the subtree roots do not match the header", h.Round)
	case len(b.Frontier) != bits.OnesCount64(h.Round) || proof.HistoryRoot(b.Frontier) != h.History:
		return fmt.Errorf("round %d: the history frontier does not match the header", h.Round)
	}
	return nil
}

// CheckChild runs Check, and reports why b cannot follow parent, which must
// itself have passed Check. It does not judge the change of root: witnesses do.
func (b Block) CheckChild(parent Block) error {
	if err := b.Check(); err != nil {
		return err
	}
	return b.Follows(parent)
}

// Follows is CheckChild for a block that has been checked. Either may be thin.
func (b Block) Follows(parent Block) error {
	if err := b.follows(parent); err != nil {
		return fmt.Errorf("round %d cannot follow round %d: %w", b.Header.Round, parent.Header.Round, err)
	}
	return nil
}

func (b Block) follows(parent Block) error {
	h, p := b.Header, parent.Header
	switch {
	case h.Network != p.Network:
		return errors.New("it is of another network")
	case h.Round != p.Round+1 || h.Previous != p.Hash():
		return errors.New("it names another parent")
	case h.Epoch != parent.NextEpoch():
		return fmt.Errorf("it is in epoch %d, want %d", h.Epoch, parent.NextEpoch())
	case h.Time < p.Time:
		return errors.New("it is dated earlier")
	case h.Leaves < p.Leaves:
		return errors.New("it has fewer leaves")
	case (h.Leaves == p.Leaves) != (h.Root == p.Root):
		return errors.New("only one of its root and its leaf count has changed")
	case h.History != proof.HistoryRoot(proof.ExtendHistory(parent.Frontier, p)):
		return errors.New("its history is not the parent's extended by the parent")
	}
	return cutFollows(b.Cut, parent.Cut)
}

// cutFollows allows each shard to move forward in its log, and to give the top
// of its range to new shards. It allows nothing else.
func cutFollows(cut, parent proof.Cut) error {
	for i, old := range parent {
		now, ok := cut[min(i, len(cut)):].Of(old.Shard) // both are in order, so it is first unless a shard has split
		if !ok || now.First != old.First || now.Last > old.Last {
			return fmt.Errorf("shard %d is gone or has moved", old.Shard)
		}
		if now.Term < old.Term || now.Index < old.Index {
			return fmt.Errorf("shard %d goes back in its log", old.Shard)
		}
	}
	return nil
}

// Round is a certified block.
type Round struct {
	Block
	Certificate proof.Certificate
	Next        *proof.Committee // set in an epoch's last round, and only there
}

// Checkpoint returns what a client needs of the round.
func (r Round) Checkpoint() proof.Checkpoint {
	return proof.Checkpoint{Header: r.Header, Certificate: r.Certificate}
}

// Handover returns the round as a handover, if it is its epoch's last.
func (r Round) Handover() (proof.Handover, bool) {
	if r.Next == nil {
		return proof.Handover{}, false
	}
	return proof.Handover{Checkpoint: r.Checkpoint(), Next: *r.Next}, true
}

// Check is Block.Check, and also matches Next with the header. It does not
// check signatures: Verify does.
func (r Round) Check() error {
	if r.Thin() {
		return r.Block.Check()
	}
	return r.CheckThin()
}

// CheckThin is Check for a round that may be thin.
func (r Round) CheckThin() error {
	var next proof.Hash
	if r.Next != nil {
		next = r.Next.Hash()
	}
	if len(r.Certificate.Votes) > proof.CommitteeSize {
		return fmt.Errorf("round %d: more votes than certifiers", r.Header.Round)
	}
	if next != r.Header.NextCommittee {
		return fmt.Errorf("round %d: the next committee does not match the header", r.Header.Round)
	}
	return r.checkParts()
}

// Verify runs Check and verifies the certificate. If the round ends an epoch,
// v learns the next committee.
func (r Round) Verify(v *proof.Verifier) error {
	if r.Thin() {
		return r.Check()
	}
	return r.VerifyThin(v)
}

// VerifyThin is Verify for a round that may be thin.
func (r Round) VerifyThin(v *proof.Verifier) error {
	if err := r.CheckThin(); err != nil {
		return err
	}
	if handover, ok := r.Handover(); ok {
		return v.Learn(handover)
	}
	_, err := v.VerifyVotes(r.Checkpoint())
	return err
}
