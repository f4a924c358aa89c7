package proof

import (
	"fmt"
	"slices"
)

// At most two members of the sitting committee lie. Nothing is assumed of a key
// that has left it: it may have been sold, or found on an old disk. So a
// finished epoch's certificate shows nothing by itself, and this file holds the
// rules for when such a round is believed all the same.

// SittingSigners is how many of a finished epoch's votes must come from keys of
// the newest committee, so that one of them is honest.
const SittingSigners = CommitteeSize - Quorum + 1

// Verify checks a checkpoint that comes alone. One from a finished epoch passes
// only while three of its signers still sit, and is otherwise ErrNeedsRefresh.
// It costs five signature checks, so keep the result for the round's proofs.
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
	if err := v.checkTrusted(c, historyPath); err != nil {
		return nil, err
	}
	return round, nil
}

// checkTrusted applies the offline rule to a checkpoint whose votes are valid.
func (v *Verifier) checkTrusted(c Checkpoint, historyPath []Hash) error {
	if len(historyPath) > 0 {
		return v.CheckHistoryPath(c.Header, historyPath)
	}
	handover, finished := v.Handover(c.Epoch)
	if !finished || c.Round == 0 || c.Header == handover.Header {
		return nil
	}
	return v.CheckSigners(c)
}

// CheckHistoryPath checks that h is the handover that ended its epoch, or an ancestor of it.
func (v *Verifier) CheckHistoryPath(h Header, path []Hash) error {
	handover, finished := v.Handover(h.Epoch)
	if !finished {
		return invalid("history path: it comes without the handover that ended epoch %d", h.Epoch)
	}
	return descends(handover.Header, h, path)
}

// CheckSigners returns ErrNeedsRefresh unless three of a checkpoint's votes are
// from keys of the newest committee. It does not verify the votes.
func (v *Verifier) CheckSigners(c Checkpoint) error {
	then, _ := v.Committee(c.Epoch)
	now, _ := v.Committee(v.Epoch())
	sitting := 0
	for _, vote := range c.Votes {
		if vote.Signer < CommitteeSize && slices.Contains(now[:], then[vote.Signer]) {
			sitting++
		}
	}
	if sitting < SittingSigners {
		return fmt.Errorf("%w: round %d was signed in epoch %d, and fewer than %d of its signers still sit",
			ErrNeedsRefresh, c.Round, c.Epoch, SittingSigners)
	}
	return nil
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
