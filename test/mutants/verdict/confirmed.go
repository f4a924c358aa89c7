package verdict

import (
	"encoding/hex"
	"encoding/json"

	"keelstone.example/keelstone/proof"
)

// Confirmed is the input of a Confirmation case, in JSON: a round, and what is to show that it was the newest.
type Confirmed struct {
	Handovers    []proof.HexBytes `json:"handovers,omitzero"`
	Checkpoint   proof.HexBytes   `json:"checkpoint"`
	Nonce        proof.HexBytes   `json:"nonce"`
	NoncePath    proof.HexBytes   `json:"nonce_path"`
	Confirmation proof.HexBytes   `json:"confirmation"`
}

func verifyConfirmed(v *proof.Verifier, input []byte) error {
	var c Confirmed
	if err := json.Unmarshal(input, &c); err != nil {
		return err
	}
	round, err := c.round(v)
	if err != nil {
		return err
	}
	var nonce proof.Nonce
	if err := nonce.UnmarshalText(hex.AppendEncode(nil, c.Nonce)); err != nil {
		return err
	}
	parsed, err := proof.ParseConfirmation(c.Confirmation)
	if err != nil {
		return err
	}
	confirmed, err := v.VerifyConfirmation(parsed)
	if err != nil {
		return err
	}
	return confirmed.Covers(round, nonce, c.NoncePath)
}

func (c Confirmed) round(v *proof.Verifier) (*proof.Certified, error) {
	for _, packed := range c.Handovers {
		handover, err := proof.ParseHandover(packed)
		if err != nil {
			return nil, err
		}
		if err := v.Learn(handover); err != nil {
			return nil, err
		}
	}
	checkpoint, err := proof.ParseCheckpoint(c.Checkpoint)
	if err != nil {
		return nil, err
	}
	return v.VerifyVotes(checkpoint)
}
