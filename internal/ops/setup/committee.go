package setup

import (
	"fmt"
	"strings"

	"keelstone.example/keelstone/proof"
)

// ParseCommittee reads the certifiers' public keys, one a line in seat order.
// A # starts a comment.
func ParseCommittee(text string) (*proof.Committee, error) {
	var keys []proof.PublicKey
	for number, words := range wordsByLine(text) {
		var key proof.PublicKey
		if err := key.UnmarshalText([]byte(strings.Join(words, " "))); err != nil {
			return nil, fmt.Errorf("line %d is not a public key as `keelstone keygen` prints it: %w", number, err)
		}
		keys = append(keys, key)
	}
	if len(keys) != proof.CommitteeSize {
		return nil, fmt.Errorf("it lists %d keys, and a committee has %d", len(keys), proof.CommitteeSize)
	}
	committee := proof.Committee(keys)
	return &committee, committee.CheckSeating(proof.Committee{})
}
