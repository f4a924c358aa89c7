package certifier

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// maxHeld bounds the Prepares that wait. It is as many as can be in flight.
const maxHeld = ballot.MaxAncestors + 1

func (c *Certifier) reply(open *ballot.Open) ballot.Reply {
	r := ballot.Reply{Epoch: open.Epoch, Ballot: open.Ballot, Clock: c.env.Now().UnixMilli()}
	if next := c.env.Roster().Committee(); next != c.voter.Epoch.Committee && c.cfg.Approved(c.voter.Epoch.Number, next) {
		r.Approves = next.Hash()
	}
	return r
}

// sign sends the ballot's owner the answer that carries out's signatures, once
// the state behind them is synced.
func (c *Certifier) sign(out ballot.Output, answer func(ballot.Reply, []proof.Signature) any) {
	if out.Changed {
		c.store.changed()
	}
	open := c.open
	c.store.whenSynced(func() {
		c.env.Send(open.Owner(), answer(c.reply(open), c.signatures(out.Sign)))
	})
}

func (c *Certifier) signatures(statements [][]byte) []proof.Signature {
	signatures := make([]proof.Signature, len(statements))
	for i, statement := range statements {
		signatures[i] = proof.Signature(ed25519.Sign(c.env.Key, statement))
	}
	return signatures
}

func (c *Certifier) refuse(round uint64, err error) {
	refusals.Inc()
	c.env.Log.Warn("refused to vote", "round", round, "sequencer", c.open.Owner(), "error", err)
	reason := []rune(err.Error())
	reason = reason[:min(len(reason), ballot.MaxReason)]
	c.env.Send(c.open.Owner(), &ballot.Refusal{Reply: c.reply(c.open), Round: round, Reason: string(reason)})
}

func (c *Certifier) onOpen(from roster.Node, m *ballot.Open) {
	if !c.heeds(from, m) {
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
	if !c.heeds(from, &m.Open) {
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
	// Slices that are merely still being checked are not worth a message, so
	// only a Prepare that had to be repeated is told what it lacks.
	c.voteOnHeld(repeated)
}

// settle drops work on rounds that the ballot's owner says are prepared. That
// is taken on trust, as it can only make this certifier slower to vote.
func (c *Certifier) settle(prepared chain.Block) {
	c.checker.settle(prepared)
	c.held = slices.DeleteFunc(c.held, func(h *ballot.Prepare) bool { return heldRound(h) <= prepared.Header.Round })
}

// voteOnHeld answers each held Prepare that can now be answered, oldest first.
func (c *Certifier) voteOnHeld(complain bool) {
	c.held = slices.DeleteFunc(c.held, func(m *ballot.Prepare) (answered bool) {
		round := heldRound(m)
		out, err := c.voter.Prepare(m.Open.Ballot, &m.Proposal, c.judge)
		var lacking lackingSlices
		switch {
		case err == nil:
			c.sign(out, func(r ballot.Reply, s []proof.Signature) any {
				return &ballot.PrepareVote{Reply: r, Round: round, Signature: s[0]}
			})
		case errors.As(err, &lacking):
			if complain {
				c.env.Send(c.open.Owner(), &ballot.Lacking{Reply: c.reply(c.open), Round: round, Shards: lacking})
			}
			return false
		case errors.Is(err, ballot.ErrEarly):
			return false
		case !errors.Is(err, ballot.ErrPassed):
			c.refuse(round, err)
		}
		return true
	})
}

// lackingSlices lists the shards whose slices a header names and that have not
// been checked yet.
type lackingSlices []uint16

func (l lackingSlices) Error() string {
	return fmt.Sprintf("lacking the slices of shards %d", []uint16(l))
}

// judge is the ballot.Judge: it accepts a child only if checked slices account
// for every changed subtree and every new leaf.
func (c *Certifier) judge(parent chain.Block, p *ballot.Proposal) error {
	h := p.Block.Header
	if h.Time > max(c.env.Now().Add(ballot.MaxClockLead).UnixMilli(), parent.Header.Time) {
		return fmt.Errorf("round %d is dated over %v ahead of this certifier's clock: check the clocks", h.Round, ballot.MaxClockLead)
	}
	if p.Next != nil {
		if err := p.Next.CheckSeating(c.voter.Epoch.Committee); err != nil {
			return err
		}
		if !c.cfg.Approved(c.voter.Epoch.Number, *p.Next) {
			return fmt.Errorf("round %d hands over to a committee that this certifier's operator has not approved", h.Round)
		}
	}
	var lacking lackingSlices
	leaves := parent.Header.Leaves
	for _, s := range parent.Cut { // disjoint, and all 256 subtrees
		before, after := parent.Roots[s.First:int(s.Last)+1], p.Block.Roots[s.First:int(s.Last)+1]
		if slices.Equal(before, after) {
			continue
		}
		inserted, ok := c.checker.holds(s.Shard, wire.SliceName(h.Round, s.First, s.Last, before, after))
		if !ok {
			lacking = append(lacking, s.Shard)
		}
		leaves += inserted
	}
	if lacking != nil {
		return lacking
	}
	if leaves != h.Leaves {
		return fmt.Errorf("round %d counts %d leaves, but its slices give %d", h.Round, h.Leaves, leaves)
	}
	return nil
}

func (c *Certifier) onCommit(from roster.Node, m *ballot.Commit) {
	if !c.heeds(from, &m.Open) {
		return
	}
	round := m.Prepared.Block.Header.Round
	if err := c.voter.Epoch.CheckEndorsement(&m.Prepared, c.env.Roster()); err != nil {
		c.refuse(round, err)
		return
	}
	out, err := c.voter.Commit(m.Open.Ballot, &m.Prepared)
	if err != nil {
		c.refuse(round, err)
		return
	}
	c.sign(out, func(r ballot.Reply, s []proof.Signature) any {
		return &ballot.CommitVote{Reply: r, Round: round, Signatures: s}
	})
	c.settle(m.Prepared.Block)
}

func (c *Certifier) onSliceHeld(held *ballot.SliceHeld) {
	if c.Ready() && c.open != nil && !c.store.closed {
		c.env.Send(c.open.Owner(), held)
		c.voteOnHeld(false)
	}
}

func (c *Certifier) onSliceQuery(from roster.Node, m *ballot.SliceQuery) {
	if !c.heeds(from, &m.Open) {
		return
	}
	if inserted, ok := c.checker.holds(m.Shard, m.Name); ok {
		c.env.Send(from.Name, &ballot.SliceHeld{Shard: m.Shard, Round: m.Round, Name: m.Name, Inserted: inserted})
	} else if leader, ok := c.env.Roster().Node(m.Leader); ok && leader.Shard == m.Shard {
		c.checker.want(leader, m.Round)
	}
}
