package ballot

import (
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// MaxAncestors bounds the uncertified rounds under a header. It is the number
// of speculative rounds that may stand on the oldest uncertified one.
const MaxAncestors = 2

// Prepared is a prepare certificate, with all that a sequencer or a certifier
// needs to carry on from it alone. It is immutable.
//
// The base of an epoch is a Prepared with only Block set.
type Prepared struct {
	Ballot proof.Ballot
	// Generation is that of the votes. It has no part in the rank, as no ballot gets five votes in two.
	Generation uint64 `cbor:",omitempty"`
	Votes      []proof.Vote
	Block      chain.Block
	// Next is set if Block ends the epoch.
	Next *proof.Committee
	// Ancestors were uncertified when Block was prepared. The oldest is first.
	Ancestors []chain.Block
	// Endorsement is set in a Commit, and so in a lock.
	Endorsement *Endorsement `cbor:",omitempty"`
}

// Rank returns the certificate's rank. Nil stands for the epoch's base.
func (p *Prepared) Rank() Rank {
	if p == nil || p.isBase() {
		return Rank{}
	}
	return Rank{p.Ballot, p.Block.Header.Round}
}

func (p *Prepared) isBase() bool { return p.Ballot == proof.Ballot{} }

// Blocks returns the ancestors and then the block itself.
func (p *Prepared) Blocks() []chain.Block { return append(slices.Clip(p.Ancestors), p.Block) }

// Headers returns p with only its ballot and headers, which is all that commit votes need. A block's roots take 8 KB.
func (p *Prepared) Headers() Prepared {
	bare := Prepared{Ballot: p.Ballot, Generation: p.Generation, Block: chain.Block{Header: p.Block.Header}}
	for _, ancestor := range p.Ancestors {
		bare.Ancestors = append(bare.Ancestors, chain.Block{Header: ancestor.Header})
	}
	return bare
}

// Above returns the blocks that lead from a certified header up to p's. It
// returns false if p does not show that it descends from that header, or is it.
func (p *Prepared) Above(certified proof.Header) ([]chain.Block, bool) {
	if p.Block.Header == certified {
		return nil, true
	}
	blocks, hash := p.Blocks(), certified.Hash()
	i := slices.IndexFunc(blocks, func(b chain.Block) bool { return b.Header.Previous == hash })
	if i < 0 {
		return nil, false
	}
	return blocks[i:], true
}

// Stranded reports whether p lies past the newest certified header and lacks the
// blocks that lead there. No ballot can build on it unless someone else has them.
func (e Epoch) Stranded(p *Prepared, certified proof.Header) bool {
	if !e.holds(certified) {
		certified = e.Base
	}
	_, reaches := p.Above(certified)
	return !reaches && p.Block.Header.Round > certified.Round
}

// Verify checks a Prepared from anyone: its votes, and that every part of it
// is what the prepared header commits to.
func (e Epoch) Verify(p *Prepared) error {
	if len(p.Votes) > proof.CommitteeSize {
		return errors.New("prepare certificate: too many votes")
	}
	if p.isBase() {
		if p.Block.Header != e.Base || len(p.Ancestors) > 0 {
			return fmt.Errorf("round %d is not the base of epoch %d", p.Block.Header.Round, e.Number)
		}
		return p.Block.Check()
	}
	if err := (chain.Round{Block: p.Block, Next: p.Next}).Check(); err != nil {
		return err
	}
	if err := e.checkAncestry(p); err != nil {
		return err
	}
	for _, ancestor := range p.Ancestors {
		if err := ancestor.Check(); err != nil {
			return err
		}
	}
	return e.Committee.VerifyVotes(e.In(p.Generation).PrepareStatement(p.Ballot, p.Block.Header), p.Votes)
}

// checkAncestry checks that p's header descends from its ancestors' headers.
func (e Epoch) checkAncestry(p *Prepared) error {
	if len(p.Ancestors) > MaxAncestors {
		return errors.New("prepare certificate: too many ancestors")
	}
	child := p.Block.Header
	for _, ancestor := range slices.Backward(p.Ancestors) {
		if ancestor.Header.Hash() != child.Previous || !e.holds(ancestor.Header) {
			return fmt.Errorf("prepare certificate: round %d is not an ancestor in this epoch", ancestor.Header.Round)
		}
		child = ancestor.Header
	}
	return nil
}

// AsBase returns a certified round as the base of a later ballot. It is for a committee that has
// lost the round's prepare certificate with its disks, and has been shown the round again.
func AsBase(round chain.Round) *Prepared {
	return &Prepared{Ballot: round.Certificate.Ballot, Votes: round.Certificate.Votes, Block: round.Block, Next: round.Next}
}

// verifyBase is Verify for the base of a ballot's first header, which may also come from AsBase.
//
// Three honest certifiers locked a certified round, or a descendant, in its certificate's ballot.
// One of them is among any five statuses. So if those justify the round, it is itself what they locked.
// It is no use anywhere else: as an ancestor, it was not prepared in that ballot.
func (e Epoch) verifyBase(p *Prepared) error {
	err := e.Verify(p)
	header := p.Block.Header
	if err == nil || !e.holds(header) || len(p.Votes) > proof.CommitteeSize {
		return err
	}
	if (chain.Round{Block: p.Block, Next: p.Next}).Check() != nil || e.Committee.VerifyVotes(e.CommitStatement(p.Ballot, header), p.Votes) != nil {
		return err
	}
	return nil
}

// holds reports whether the header is one that this epoch's committee may sign.
func (e Epoch) holds(h proof.Header) bool { return h.Epoch == e.Number && h.Round > e.Base.Round }
