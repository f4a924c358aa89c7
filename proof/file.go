package proof

import (
	"encoding/hex"
	"fmt"
	"strings"
)

// The kinds of proof file.
const (
	KindState       = "state"
	KindConsistency = "consistency"
)

// File is a proof that verifies offline, with only network.json. It holds the
// binary forms and no claim about what they show, so there is nothing in it
// for a reader to believe without verifying.
type File struct {
	Version   int        `json:"version"`
	Kind      string     `json:"kind"`
	Handovers []HexBytes `json:"handovers,omitzero"` // of every epoch before the checkpoint's, and of its own with a HistoryPath

	// HistoryPath leads from the checkpoint to the handover that ended its epoch.
	// With one, the file never needs a refresh.
	HistoryPath []Hash `json:"history_path,omitempty"`

	// In a state file.
	StateID    *Hash    `json:"state_id,omitempty"`
	Checkpoint HexBytes `json:"checkpoint,omitzero"`
	Spend      *Spend   `json:"spend,omitzero"` // optional: the request that this answers
	// SpendV2 takes the place of Spend for a spend of the second version. A verifier
	// that knows only the first ignores it, and still checks the state proof.
	SpendV2 *SignedSpend `json:"spend_v2,omitzero"`

	Proof HexBytes `json:"proof"` // a state proof, or a Consistency
}

// HexBytes are bytes whose text form is hex digits.
type HexBytes []byte

// MarshalText returns lower-case hex digits.
func (b HexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText reads hex digits, in either case, with or without 0x.
func (b *HexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.DecodeString(strings.TrimPrefix(strings.ToLower(string(text)), "0x"))
	if err != nil {
		return fmt.Errorf("%.12q… is not whole bytes in hex digits (the API's base64 must be converted)", text)
	}
	return nil
}

// StateFile packs a state proof. spend is the request that it answers, or nil
// after a lookup.
func (v *Verifier) StateFile(c Checkpoint, id Hash, stateProof []byte, spend *Spend) *File {
	return &File{
		Version: Version, Kind: KindState, Handovers: v.packHandovers(c.Epoch),
		StateID: &id, Checkpoint: c.Append(nil), Spend: spend, Proof: append(HexBytes(nil), stateProof...),
	}
}

// SpendFile packs the state proof that answers a spend of either version.
func (v *Verifier) SpendFile(c Checkpoint, stateProof []byte, spend SignedSpend) *File {
	if spend.Version() == Version {
		return v.StateFile(c, spend.StateID(), stateProof, (*Spend)(spend.Append(nil)))
	}
	f := v.StateFile(c, spend.StateID(), stateProof, nil)
	f.SpendV2 = &spend
	return f
}

// ConsistencyFile packs a consistency proof.
func (v *Verifier) ConsistencyFile(c Consistency) *File {
	epoch := c.To.Epoch
	if len(c.HistoryPath) > 0 {
		epoch++
	}
	return &File{Version: Version, Kind: KindConsistency, Handovers: v.packHandovers(epoch), HistoryPath: c.HistoryPath, Proof: c.Append(nil)}
}

func (v *Verifier) packHandovers(epoch uint32) (packed []HexBytes) {
	for _, h := range v.Handovers() {
		if h.Epoch < epoch {
			packed = append(packed, h.Append(nil))
		}
	}
	return packed
}

// Encode returns the file's contents.
func (f *File) Encode() []byte { return encodeJSON(f) }

// ParseFile reads a proof file's contents. It verifies nothing.
func ParseFile(data []byte) (*File, error) {
	f := new(File)
	if err := decodeJSON("proof file", data, f); err != nil {
		return nil, err
	}
	return f, nil
}

// LoadFile reads a proof file. It verifies nothing.
func LoadFile(path string) (*File, error) { return load(path, ParseFile) }

// Finding is what a verified proof file shows.
type Finding struct {
	Kind       string
	Checkpoint Checkpoint   // the state proof's round, or the later round
	Answer     Answer       // of a state file
	Signed     *SignedSpend // of a state file, if it had a spend: the owner signed it, for this state
	Spend      *Spend       // the same, if it is of the first version
	From       Header       // of a consistency file: the earlier round
}

// Dead reports whether the file shows that its spend can never be certified. See SignedSpend.Dead.
func (f *Finding) Dead() bool { return f.Signed != nil && f.Signed.Dead(f.Answer) }

// VerifyFile learns the file's handovers and verifies its proof. A file with no
// fault but that too many of its signers have retired is ErrNeedsRefresh.
func (v *Verifier) VerifyFile(f *File, fresh Freshness) (*Finding, error) {
	found, err := v.Claim(f)
	if err != nil {
		return nil, err
	}
	if err := v.CheckTrusted(found.Checkpoint, f.HistoryPath); err != nil {
		return nil, err
	}
	if found.Kind == KindState && !found.Answer.Spent {
		if err := fresh.check(found.Checkpoint.Header, v.dating); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// Claim returns what a file would show if retired keys could be trusted. That
// is no proof: it is the question for a refresh to ask.
func (v *Verifier) Claim(f *File) (*Finding, error) {
	if f.Kind != KindState && f.Kind != KindConsistency {
		return nil, invalid(`proof file: "kind" is %q, want %q or %q`, f.Kind, KindState, KindConsistency)
	}
	if f.Version != Version {
		return nil, invalid(`proof file: "version" is %d, and this program reads version %d`, f.Version, Version)
	}
	handovers := make([]Handover, len(f.Handovers))
	for i, packed := range f.Handovers {
		var err error
		if handovers[i], err = ParseHandover(packed); err != nil {
			return nil, err
		}
	}
	if err := v.Learn(handovers...); err != nil {
		return nil, err
	}
	if f.Kind == KindState {
		return v.stateClaim(f)
	}
	if f.StateID != nil || f.Checkpoint != nil || f.Spend != nil || f.SpendV2 != nil {
		return nil, invalid("proof file: a consistency file has a state file's fields")
	}
	c, err := ParseConsistency(f.Proof)
	if err != nil {
		return nil, err
	}
	if err := v.checkConsistency(c); err != nil {
		return nil, err
	}
	return &Finding{Kind: KindConsistency, Checkpoint: c.To, From: c.From}, nil
}

func (v *Verifier) stateClaim(f *File) (*Finding, error) {
	if f.StateID == nil {
		return nil, invalid(`proof file: it has no "state_id"`)
	}
	c, err := ParseCheckpoint(f.Checkpoint)
	if err != nil {
		return nil, err
	}
	round, err := v.VerifyVotes(c)
	if err != nil {
		return nil, err
	}
	answer, err := round.State(*f.StateID, f.Proof, Freshness{MaxAge: AnyAge})
	if err != nil {
		return nil, err
	}
	spend, err := f.signedSpend()
	if err != nil {
		return nil, err
	}
	if spend != nil {
		if spend.StateID() != answer.ID {
			return nil, invalid("proof file: its spend is of another state")
		}
		if err := spend.Verify(c.Network); err != nil {
			return nil, err
		}
	}
	return &Finding{Kind: KindState, Checkpoint: c, Answer: answer, Signed: spend, Spend: f.Spend}, nil
}

// signedSpend returns the file's spend, or nil if it has none.
func (f *File) signedSpend() (*SignedSpend, error) {
	switch {
	case f.Spend != nil && f.SpendV2 != nil:
		return nil, invalid(`proof file: it has both "spend" and "spend_v2"`)
	case f.Spend != nil:
		return new(f.Spend.Signed()), f.Spend.CheckFormat()
	case f.SpendV2 != nil && f.SpendV2.Version() != SpendVersion2:
		return nil, invalid(`proof file: its "spend_v2" is of the first version`)
	}
	return f.SpendV2, nil
}
