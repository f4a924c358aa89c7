// Package evidence is the portable proof that a committee certified two
// histories, which takes at least three lying certifiers. It verifies offline,
// with only the network file.
//
// A file is JSON: {"version": 1, "kind": "fork", "sides": [SIDE, SIDE]}. A side
// is {"handovers": [HEX...], "checkpoint": HEX}, in the binary forms of package
// proof. Each side has its own handovers, because the two histories may name
// different committees. The sides conflict if they are different headers of one
// round, or if they are of consecutive rounds and the later does not name the
// earlier as its predecessor.
//
// Retired keys can sign anything, so they are no evidence. A side from an epoch
// that the network file shows finished needs a "history_path", as in a proof
// file, or five signers who still sit.
package evidence

import (
	"encoding/json"
	"fmt"

	"keelstone.example/keelstone/proof"
)

// Kind is the "kind" of an evidence file.
const Kind = "fork"

// MaxSize bounds an evidence file.
const MaxSize = 2 * proof.MaxFileSize

// Side is one certified round, with the handovers that lead to its committee.
type Side struct {
	Handovers  []proof.HexBytes `json:"handovers,omitzero"`
	Checkpoint proof.HexBytes   `json:"checkpoint"`
	// HistoryPath leads to the network file's handover, for a side that is in its history.
	HistoryPath []proof.Hash `json:"history_path,omitempty"`
}

// Fork is an evidence file.
type Fork struct {
	Version int    `json:"version"`
	Kind    string `json:"kind"`
	Sides   []Side `json:"sides"`
}

// NewSide packs a checkpoint with the handovers that its finder knew.
func NewSide(c proof.Checkpoint, handovers []proof.Handover) Side {
	side := Side{Checkpoint: c.Append(nil)}
	for _, h := range handovers[:min(uint32(len(handovers)), c.Epoch)] {
		side.Handovers = append(side.Handovers, h.Append(nil))
	}
	return side
}

// New packs two sides.
func New(a, b Side) *Fork { return &Fork{proof.Version, Kind, []Side{a, b}} }

// Conflict reports whether two headers are seen at once not to be of one history.
func Conflict(a, b proof.Header) bool {
	if a.Round > b.Round {
		a, b = b, a
	}
	if a.Round == b.Round {
		return a != b
	}
	return a.Round+1 == b.Round && b.Previous != a.Hash()
}

// Parse reads an evidence file, and verifies nothing. ok is false for any other file.
func Parse(data []byte) (f *Fork, ok bool) {
	f = new(Fork)
	return f, len(data) <= MaxSize && json.Unmarshal(data, f) == nil && f.Kind == Kind
}

// Encode returns the file's contents.
func (f *Fork) Encode() []byte {
	data, _ := json.MarshalIndent(f, "", "  ") // nothing in a Fork can fail to encode
	return append(data, '\n')
}

// Verify returns the two certified rounds, if they do conflict. Its error is
// proof.ErrNeedsRefresh if they do, but retired keys could have made a side.
func (f *Fork) Verify(network *proof.Network) (rounds [2]proof.Checkpoint, err error) {
	if f.Version != proof.Version || f.Kind != Kind || len(f.Sides) != len(rounds) {
		return rounds, fmt.Errorf("%w evidence: not two sides in version %d", proof.ErrInvalid, proof.Version)
	}
	var handovers [2][]proof.Handover
	for i, side := range f.Sides {
		rounds[i], handovers[i], err = side.verifyVotes(*network)
		if err != nil {
			return rounds, err
		}
	}
	if !Conflict(rounds[0].Header, rounds[1].Header) {
		return rounds, fmt.Errorf("%w evidence: its two rounds do not conflict", proof.ErrInvalid)
	}
	trusted := proof.NewVerifier(network)
	for i, side := range f.Sides {
		judged := rounds[i]
		if len(side.HistoryPath) == 0 {
			judged = firstUnknown(trusted, handovers[i], judged)
		}
		if err := trusted.CheckTrusted(judged, side.HistoryPath); err != nil {
			return rounds, err
		}
	}
	return rounds, nil
}

// verifyVotes checks a side by its own handovers, and returns them.
func (s Side) verifyVotes(network proof.Network) (proof.Checkpoint, []proof.Handover, error) {
	network.Handovers = nil // they may be of the other side's history
	verifier := proof.NewVerifier(&network)
	var handovers []proof.Handover
	for _, encoded := range s.Handovers {
		h, err := proof.ParseHandover(encoded)
		if err != nil {
			return proof.Checkpoint{}, nil, err
		}
		handovers = append(handovers, h)
	}
	if err := verifier.Learn(handovers...); err != nil { // as one list, so that repeats cost nothing
		return proof.Checkpoint{}, nil, err
	}
	c, err := proof.ParseCheckpoint(s.Checkpoint)
	if err != nil {
		return c, nil, err
	}
	if _, err := verifier.VerifyVotes(c); err != nil {
		return c, nil, err
	}
	return c, verifier.Handovers()[:c.Epoch], nil
}

// firstUnknown returns the first of a side's certificates that is not one of the
// trusted handovers. The side is judged by that one: whoever could forge it could
// forge all after it.
func firstUnknown(trusted *proof.Verifier, handovers []proof.Handover, last proof.Checkpoint) proof.Checkpoint {
	for _, h := range handovers {
		if known, _ := trusted.Handover(h.Epoch); known.Header != h.Header {
			return h.Checkpoint
		}
	}
	return last
}

// SignedBoth lists the seats whose votes are in both rounds' certificates, if
// one epoch's committee signed both.
func SignedBoth(rounds [2]proof.Checkpoint) []int {
	seats := []int{}
	for _, a := range rounds[0].Votes {
		for _, b := range rounds[1].Votes {
			if a.Signer == b.Signer && rounds[0].Epoch == rounds[1].Epoch {
				seats = append(seats, int(a.Signer))
			}
		}
	}
	return seats
}
