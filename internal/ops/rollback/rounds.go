package rollback

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// verified checks the signatures of a round and its handovers, and not whether those keys still sit.
// The genesis does not pass: a peer that knows only that has lost its data, or never had any.
func verified(env loop.Env, m wire.Latest) (wire.Latest, bool) {
	verifier := proof.NewShapedVerifier(env.Network, env.Shape)
	if m.Round.Header.Round == 0 || verifier.Learn(m.Handovers...) != nil || m.Round.VerifyThin(verifier) != nil {
		return wire.Latest{}, false
	}
	return wire.Latest{Round: m.Round, Handovers: verifier.Handovers()}, true
}

// inOffice reports whether a round is of the committee that its last handover names, or is that handover.
func inOffice(m wire.Latest) bool { return int(m.Round.NextEpoch()) == len(m.Handovers) }

// continues reports whether b's handovers are a's, or the first of them.
func continues(a, b wire.Latest) bool {
	same := func(x, y proof.Handover) bool { return x.Header == y.Header }
	return len(b.Handovers) <= len(a.Handovers) && slices.EqualFunc(b.Handovers, a.Handovers[:len(b.Handovers)], same)
}

// atOdds reports whether two answers disagree on the committees: they name different
// handovers, or one has a round that its committee signed after handing over.
func atOdds(a, b wire.Latest) bool {
	if len(a.Handovers) < len(b.Handovers) {
		a, b = b, a
	}
	if !continues(a, b) {
		return true
	}
	return len(b.Handovers) < len(a.Handovers) && b.Round.Header.Round > a.Handovers[len(b.Handovers)].Round
}

func later(a, b wire.Latest) wire.Latest {
	if b.Round.Header.Round > a.Round.Header.Round {
		return b
	}
	return a
}

// votedOn returns the header for which a message asks a certifier's vote, if it does.
func votedOn(m any) (proof.Header, bool) {
	switch m := m.(type) {
	case *ballot.Prepare:
		return m.Proposal.Block.Header, true
	case *ballot.Commit:
		return m.Prepared.Block.Header, true
	}
	return proof.Header{}, false
}
