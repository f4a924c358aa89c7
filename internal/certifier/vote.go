package certifier

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// maxHeld bounds the Prepares that wait. It is as many as can be in flight.
const maxHeld = ballot.MaxAncestors + 1

func (c *Certifier) reply(open *ballot.Open) ballot.Reply {
	r := ballot.Reply{Epoch: open.Epoch, Ballot: open.Ballot, Clock: c.env.Now().UnixMilli(), Honours: c.honoured(), Holds: c.holds()}
	r.Unable, r.Keeps = c.unable(r.Holds), c.keeps()
	if next := c.env.Roster().Committee(); next != c.voter.Epoch.Committee && c.cfg.Approved(c.voter.Epoch.Number, next) {
		r.Approves = next.Hash()
	}
	return r
}

// keeps is ballot.Reply.Keeps.
func (c *Certifier) keeps() uint64 {
	newest := c.latestRound().Header.Round
	for n := newest; n > 0 && n+ballot.MaxAncestors >= newest; n-- {
		if !c.recent.Has(n) {
			return 0
		}
	}
	return newest
}

// sign sends the ballot's owner the answer that carries out's signatures, once
// the state behind them is synced.
func (c *Certifier) sign(out ballot.Output, answer func(ballot.Reply, []proof.Signature) any) {
	if out.Changed {
		c.store.changed()
	}
	open, decided := c.open, c.right()
	c.store.whenSynced(func() { c.answer(open, decided, out.Sign, answer) })
}

// answer sends a ballot's owner the answer that carries the statements' signatures.
func (c *Certifier) answer(open *ballot.Open, decided right, statements [][]byte, answer func(ballot.Reply, []proof.Signature) any) {
	c.signUnder(decided, loop.Vote, func(signatures []proof.Signature) {
		if signatures != nil {
			c.env.Send(open.Owner, answer(c.reply(open), signatures))
		}
	}, statements...)
}

func (c *Certifier) refuse(round uint64, err error) {
	refusals.Inc()
	c.env.Log.Warn("refused to vote", "round", round, "sequencer", c.open.Owner, "error", err)
	reason := []rune(err.Error())
	reason = reason[:min(len(reason), ballot.MaxReason)]
	c.env.Send(c.open.Owner, &ballot.Refusal{Reply: c.reply(c.open), Round: round, Reason: string(reason)})
}

func (c *Certifier) onOpen(from roster.Node, m *ballot.Open) {
	heeded := c.heed(from, m)
	if !heeded {
		return
	}
	out, err := c.voter.Open(m.Ballot)
	if err != nil {
		return
	}
	state := c.voter.State
	c.sign(out, func(r ballot.Reply, s []proof.Signature) any {
		return &ballot.Promised{Reply: r, Lock: state.Lock, Floor: state.Floor, Signature: s[0]}
	})
}

func heldRound(m *ballot.Prepare) uint64 { return m.Proposal.Block.Header.Round }

func (c *Certifier) onPrepare(from roster.Node, m *ballot.Prepare) {
	heeded := c.heed(from, &m.Open)
	if !heeded {
		return
	}
	c.settle(m.Proposal.Base.Block)
	i, repeated := slices.BinarySearchFunc(c.held, heldRound(m), func(h *ballot.Prepare, round uint64) int {
		return cmp.Compare(heldRound(h), round)
	})
	if repeated {
		c.held[i] = m
	} else {
		c.held = slices.Insert(c.held, i, m)
		c.held = slices.Delete(c.held, 0, max(len(c.held)-maxHeld, 0))
	}
	c.voteOnHeld()
}

// settle drops work on the rounds up to one that is certified, or that the ballot's
// owner says is prepared. That is taken on trust, as it can only cost attestations.
func (c *Certifier) settle(block chain.Block) {
	c.held = slices.DeleteFunc(c.held, func(h *ballot.Prepare) bool { return heldRound(h) <= block.Header.Round })
	if block.Header.Round > c.settled.Header.Round {
		c.settled = block
		c.briefChecker()
	}
}

// voteOnHeld answers each held Prepare that can now be answered, oldest first.
func (c *Certifier) voteOnHeld() {
	c.held = slices.DeleteFunc(c.held, func(m *ballot.Prepare) (answered bool) {
		round := heldRound(m)
		out, err := c.voter.Prepare(m.Open.Ballot, &m.Proposal, c.judge)
		switch {
		case err == nil:
			c.sign(out, func(r ballot.Reply, s []proof.Signature) any {
				return &ballot.PrepareVote{Reply: r, Round: round, Signature: s[0]}
			})
		case errors.Is(err, ballot.ErrEarly):
			return false
		case !errors.Is(err, ballot.ErrPassed):
			c.refuse(round, err)
		}
		return true
	})
}

// judge is the ballot.Judge: it accepts a child only if attestations account
// for every changed subtree and every new leaf, each shard has asked for its cut, and none holds the round.
func (c *Certifier) judge(parent chain.Block, p *ballot.Proposal) error {
	h := p.Block.Header
	if err := c.checkDate(h, parent.Header); err != nil {
		return err
	}
	if p.Next != nil {
		if err := p.Next.CheckSeating(c.voter.Epoch.Committee); err != nil {
			return err
		}
		if !c.cfg.Approved(c.voter.Epoch.Number, *p.Next) {
			return fmt.Errorf("round %d hands over to a committee that this certifier's operator has not approved", h.Round)
		}
		if *p.Next != c.env.Roster().Committee() { // consent outlasts a replacement that is called off
			return fmt.Errorf("round %d hands over to a committee that the roster does not ask for", h.Round)
		}
	}
	// Calling off a replacement or a split waits out the rounds in flight, so none may be prepared beyond them.
	splits := len(p.Block.Cut) > len(parent.Cut)
	if (p.Next != nil || splits) && h.Round > c.latestRound().Header.Round+ballot.MaxAncestors+1 {
		return ballot.ErrEarly
	}
	if err := attest.CheckMoves(c.env.Roster(), parent, p.Block, p.Moves, p.Evidence); err != nil {
		return fmt.Errorf("round %d has a wrong cut: %w", h.Round, err)
	}
	if err := c.hold(h.Round, p.Block.Cut); err != nil {
		return err
	}
	return attest.CheckChild(c.voter.Epoch.Committee, parent, p.Block, p.Evidence)
}

// checkDate refuses a date that lies ahead, unless five seats have already taken it for the parent.
func (c *Certifier) checkDate(h, parent proof.Header) error {
	latest := c.env.Now().Add(ballot.MaxClockLead).UnixMilli()
	if parent.Round == 0 && parent.Time > latest {
		return errors.New("the genesis is dated ahead of this certifier's clock: check the clocks, and if they are right, run `keelstone init` again")
	}
	if h.Time > max(latest, parent.Time) {
		return fmt.Errorf("round %d is dated over %v ahead of this certifier's clock: check the clocks", h.Round, ballot.MaxClockLead)
	}
	return nil
}

func (c *Certifier) onCommit(from roster.Node, m *ballot.Commit) {
	kept := c.keeps()
	for _, round := range m.Certified[:min(len(m.Certified), maxHeld)] {
		kept = max(kept, round.Header.Round)
		_ = c.learnRound(&round) // the vote rests on the lock, and not on believing this
		c.keepAnyway(round)
	}
	// The new lock leaves out the rounds that are certified, so they go to the disk first.
	c.recent.WhenSaved(func() { c.commit(from, m, kept) })
}

func (c *Certifier) commit(from roster.Node, m *ballot.Commit, kept uint64) {
	if c.store.closed {
		return
	}
	heeded := c.heed(from, &m.Open)
	if !heeded {
		return
	}
	var err error
	if len(m.Locked) > 0 {
		err = c.commitVote(m, kept)
	} else {
		err = c.lockVote(m)
	}
	if err != nil {
		c.refuse(m.Prepared.Block.Header.Round, err)
	}
}

func (c *Certifier) lockVote(m *ballot.Commit) error {
	if err := c.voter.Epoch.CheckEndorsement(&m.Prepared, c.env.Roster()); err != nil {
		return err
	}
	out, err := c.voter.Lock(m.Open.Ballot, &m.Prepared)
	if err != nil {
		return err
	}
	c.sign(out, func(r ballot.Reply, s []proof.Signature) any {
		return &ballot.LockVote{Reply: r, Round: m.Prepared.Block.Header.Round, Signature: s[0]}
	})
	c.settle(m.Prepared.Block)
	return nil
}

func (c *Certifier) commitVote(m *ballot.Commit, kept uint64) error {
	statements, err := c.voter.Epoch.Commit(m.Open.Ballot, &m.Prepared, m.Locked)
	if err != nil {
		return err
	}
	c.seat.noteVotes(m.Prepared.Rank(), c.store.last.State.Rank())
	c.answer(c.open, c.right(), statements, func(r ballot.Reply, s []proof.Signature) any {
		return &ballot.CommitVote{Reply: r, Round: m.Prepared.Block.Header.Round, Signatures: s, Kept: kept}
	})
	return nil
}
