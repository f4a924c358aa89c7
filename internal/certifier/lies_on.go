//go:build faults

package certifier

import (
	"math"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/proof"
)

// lyingLoop drops, delays or garbles what a certifier sends.
type lyingLoop struct{ loop.Loop }

func withLies(l loop.Loop) loop.Loop { return lyingLoop{l} }

func (l lyingLoop) Send(to string, m any) {
	if fault.Active("certifier.silent") {
		return
	}
	if garbled := l.garble(m); garbled != nil && fault.Active("certifier.garbage") {
		m = garbled()
	}
	if delay := fault.Delay("certifier.slow"); delay > 0 {
		l.After(delay, func() { l.Loop.Send(to, m) })
		return
	}
	l.Loop.Send(to, m)
}

// garble returns a maker of garbage to send in place of m, or nil if there is none.
func (l lyingLoop) garble(m any) func() any {
	var reply ballot.Reply
	var round uint64
	switch m := m.(type) {
	case *ballot.Promised:
		reply = m.Reply
	case *ballot.PrepareVote:
		reply, round = m.Reply, m.Round
	case *ballot.LockVote:
		reply, round = m.Reply, m.Round
	case *ballot.CommitVote:
		reply, round = m.Reply, m.Round
	case *wire.Attestation:
		return func() any { return &wire.Attestation{StepID: m.StepID} }
	case *Knowledge:
		return func() any {
			return &Knowledge{Nonce: m.Nonce, Open: l.inventedOpen(0), Lock: &ballot.Prepared{Ballot: proof.Ballot{Term: 1}}}
		}
	default:
		return nil
	}
	return func() any {
		reply.Clock = int64(l.Rand().Uint64())
		noise := proof.Signature{0: byte(l.Rand().Uint32())}
		choices := []any{
			&ballot.Promised{Reply: reply, Lock: &ballot.Prepared{Ballot: reply.Ballot}, Signature: noise},
			&ballot.PrepareVote{Reply: reply, Round: round, Signature: noise},
			&ballot.LockVote{Reply: reply, Round: round, Signature: noise},
			&ballot.CommitVote{Reply: reply, Round: round, Signatures: make([]proof.Signature, l.Rand().IntN(4))},
			&ballot.Refusal{Reply: reply, Round: round, Reason: "garbage"},
			&ballot.Refusal{Reply: reply, Beaten: l.inventedOpen(reply.Epoch)},
		}
		return choices[l.Rand().IntN(len(choices))]
	}
}

func (lyingLoop) inventedOpen(epoch uint32) *ballot.Open {
	return &ballot.Open{Epoch: epoch, Ballot: proof.Ballot{Term: math.MaxUint64}}
}

// lie answers a sequencer under the fault certifier.sign-anything, and reports
// whether it did. The liar checks and stores nothing, and denies having a lock.
func (c *Certifier) lie(from roster.Node, m any) bool {
	var answer func() any
	epoch := c.voter.Epoch
	switch m := m.(type) {
	case *ballot.Open:
		answer = func() any {
			signatures := c.signatures([][]byte{epoch.In(m.Generation).StatusStatement(m.Ballot, ballot.Rank{})})
			return &ballot.Promised{Reply: c.reply(m), Signature: signatures[0]}
		}
	case *ballot.Prepare:
		answer = func() any {
			signatures := c.signatures([][]byte{epoch.In(m.Open.Generation).PrepareStatement(m.Open.Ballot, m.Proposal.Block.Header)})
			return &ballot.PrepareVote{Reply: c.reply(&m.Open), Round: heldRound(m), Signature: signatures[0]}
		}
	case *ballot.Commit:
		answer = func() any {
			if header := m.Prepared.Block.Header; len(m.Locked) == 0 {
				signatures := c.signatures([][]byte{epoch.In(m.Open.Generation).LockStatement(m.Open.Ballot, header)})
				return &ballot.LockVote{Reply: c.reply(&m.Open), Round: header.Round, Signature: signatures[0]}
			}
			signatures := c.signatures(epoch.CommitStatements(m.Open.Ballot, &m.Prepared))
			return &ballot.CommitVote{Reply: c.reply(&m.Open), Round: m.Prepared.Block.Header.Round, Signatures: signatures, Kept: m.Prepared.Block.Header.Round}
		}
	}
	if answer == nil || !fault.Active("certifier.sign-anything") {
		return false
	}
	c.env.Send(from.Name, answer())
	return true
}

// signatures signs at once, which only a key in memory can.
func (c *Certifier) signatures(statements [][]byte) []proof.Signature {
	signatures := make([]proof.Signature, len(statements))
	c.env.Sign(loop.Vote, func(made []proof.Signature) {
		if c.env.Agent == nil {
			signatures = made
		}
	}, statements...)
	return signatures
}
