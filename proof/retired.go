package proof

import (
	"fmt"
	"slices"
)

// At most two members of the sitting committee lie. Nothing is assumed of a key
// that has left it: it may have been sold, or found on an old disk. So a
// finished epoch's certificate shows nothing by itself. This file holds the one
// rule for when such a round is believed all the same: see CheckTrusted.

// SittingSigners is how many of a finished epoch's votes must come from keys that
// still sit. It is a whole quorum, as a vote by a retired key counts for nothing.
//
// One honest vote is not enough: retired keys can deceive the two honest certifiers that
// may have missed the handover, and earlier releases signed rounds that were then abandoned.
// Five sitting signers include three honest ones, and every quorum includes one of them.
const SittingSigners = Quorum

// Verify checks a checkpoint that comes alone. One from a finished epoch passes
// only while five of its signers still sit, and is otherwise ErrNeedsRefresh.
// It costs a signature check for each vote, so keep the result for the round's proofs.
//
// A gateway can always answer from the newest epoch, so hold its answers to
// CheckCurrent too.
func (v *Verifier) Verify(c Checkpoint) (*Certified, error) { return v.VerifyWithPath(c, nil) }

// VerifyWithPath is Verify for a checkpoint that may come with its history path:
// the path of a consistency proof from it to the handover that ended its epoch.
// With one it passes for ever.
func (v *Verifier) VerifyWithPath(c Checkpoint, historyPath []Hash) (*Certified, error) {
	round, err := v.VerifyVotes(c)
	if err != nil {
		return nil, err
	}
	if err := v.CheckTrusted(c, historyPath); err != nil {
		return nil, err
	}
	return round, nil
}

// CheckTrusted says whether to believe a checkpoint whose votes the caller has
// verified. It passes the genesis, a known handover and a round of the newest
// epoch. Any other round needs a history path, or five signers who still sit.
// With neither it is ErrNeedsRefresh, and with a wrong path ErrInvalid.
func (v *Verifier) CheckTrusted(c Checkpoint, historyPath []Hash) error {
	if len(historyPath) > 0 {
		return v.CheckHistoryPath(c.Header, historyPath)
	}
	if _, needed := v.NeedsPath(c.Header); !needed {
		return nil
	}
	return v.CheckSigners(c)
}

// NeedsPath reports whether h is an ordinary round of a finished epoch: neither
// the genesis nor the known handover. If so, a history path leads to the round
// whose number it returns.
func (v *Verifier) NeedsPath(h Header) (handover uint64, needed bool) {
	last, finished := v.Handover(h.Epoch)
	return last.Round, finished && h != v.genesis && h != last.Header
}

// CheckHistoryPath checks that h is the handover that ended its epoch, or an ancestor of it.
func (v *Verifier) CheckHistoryPath(h Header, path []Hash) error {
	handover, finished := v.Handover(h.Epoch)
	if !finished {
		return invalid("history path: it comes without the handover that ended epoch %d", h.Epoch)
	}
	return descends(handover.Header, h, path)
}

// CheckSigners returns ErrNeedsRefresh unless five of a checkpoint's votes are
// from keys that still sit. It does not verify the votes.
func (v *Verifier) CheckSigners(c Checkpoint) error {
	if c.Epoch > v.Epoch() {
		return fmt.Errorf("round %d is %w (%d)", c.Round, ErrUnknownEpoch, c.Epoch)
	}
	if v.CountSitting(c) < SittingSigners {
		return fmt.Errorf("%w: round %d was signed in epoch %d, and fewer than %d of its signers still sit",
			ErrNeedsRefresh, c.Round, c.Epoch, SittingSigners)
	}
	return nil
}

// CountSitting returns how many of a checkpoint's votes are from keys that still sit. It does not verify them.
//
// A key still sits if it has been in every committee since it signed, in whichever
// seat. One that left and came back does not count: nobody guarded it meanwhile.
func (v *Verifier) CountSitting(c Checkpoint) (sitting int) {
	handovers := v.Handovers()
	then, known := v.committee(handovers, c.Epoch)
	if !known {
		return 0
	}
	for seat, key := range then {
		signed := slices.ContainsFunc(c.Votes, func(vote Vote) bool { return int(vote.Signer) == seat })
		left := slices.ContainsFunc(handovers[c.Epoch:], func(h Handover) bool { return !slices.Contains(h.Next[:], key) })
		if signed && !left {
			sitting++
		}
	}
	return sitting
}

// CheckCurrent is the rule for a gateway's answers. It returns ErrStale unless h
// is from the newest epoch known, or is the very handover that opened it, which
// is the newest round until the new committee has certified one.
func (v *Verifier) CheckCurrent(h *Header) error {
	handovers := v.Handovers()
	newest := len(handovers)
	if int(h.Epoch) == newest || newest > 0 && *h == handovers[newest-1].Header {
		return nil
	}
	return fmt.Errorf("%w: round %d is from epoch %d, and epoch %d has begun", ErrStale, h.Round, h.Epoch, newest)
}
