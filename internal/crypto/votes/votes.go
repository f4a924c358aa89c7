// Package votes checks many rounds' certificates together.
package votes

import (
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/proof"
)

// Batch is how many rounds a call of Verify should have.
const Batch = 64

// Verify returns the verifier's VerifyVotes for each round. It checks all their signatures together, which is many times quicker.
func Verify(v *proof.Verifier, rounds []chain.Round) []error {
	signed := make([]sigcheck.Signed, 0, len(rounds)*proof.CommitteeSize)
	var owners []int // of those
	doubtful := make([]bool, len(rounds))
	for i, r := range rounds {
		doubtful[i] = v.VerifyVotesWith(r.Checkpoint(), func(key proof.PublicKey, message []byte, signature proof.Signature) bool {
			signed, owners = append(signed, sigcheck.Signed{Key: key, Message: message, Signature: signature}), append(owners, i)
			return true
		}) != nil
	}
	for n, valid := range sigcheck.Messages(signed) {
		doubtful[owners[n]] = doubtful[owners[n]] || !valid
	}
	errs := make([]error, len(rounds))
	for i, r := range rounds {
		if doubtful[i] {
			_, errs[i] = v.VerifyVotes(r.Checkpoint())
		}
	}
	return errs
}
