package proof

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// A prototype: a handover commits to the last round that each ballot certified.
//
// The headers that one ballot prepares form one chain, and an honest certifier
// commits only to those. So a header with one honest vote, at or before its
// ballot's last certified round, is in the certified history. Three sitting
// signers include an honest one.

// listedSigners is how many sitting signers a round needs if its handover lists it.
const listedSigners = CommitteeSize - Quorum + 1

// BallotEnd says that a ballot certified rounds up to Round.
type BallotEnd struct {
	Ballot `json:"ballot"`
	Round  uint64 `json:"round"`
}

// BallotEnds is an epoch's list. A ballot that is left out only makes its proofs need a refresh.
type BallotEnds []BallotEnd

// Append appends the binary form.
func (ends BallotEnds) Append(dst []byte) []byte {
	for _, end := range ends {
		for _, number := range []uint64{end.Term, end.Attempt, end.Round} {
			dst = binary.BigEndian.AppendUint64(dst, number)
		}
	}
	return dst
}

// Commitment is the NextCommittee of a handover to next with this list.
func (ends BallotEnds) Commitment(next Committee) Hash {
	return sha256.Sum256(ends.Append(next.Append([]byte{CommitteeTag})))
}

// BallotEnds is a certifier's check before it votes for a handover. The sequencer
// shows it each ballot's last certificate, since a certifier keeps no history.
func (v *Verifier) BallotEnds(lasts []Checkpoint) (ends BallotEnds, err error) {
	for _, c := range lasts {
		if c.Epoch != v.Epoch() {
			return nil, invalid("ballot list: round %d is of another epoch", c.Round)
		}
		if _, err := v.Verify(c); err != nil {
			return nil, err
		}
		ends = append(ends, BallotEnd{c.Ballot, c.Round})
	}
	return ends, nil
}

func (ends BallotEnds) cover(c Checkpoint) bool {
	return slices.ContainsFunc(ends, func(end BallotEnd) bool { return end.Ballot == c.Ballot && c.Round <= end.Round })
}
