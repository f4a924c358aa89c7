package sigcheck

import (
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"keelstone.example/keelstone/internal/crypto/sigrule"
	"keelstone.example/keelstone/proof"
)

// Signed is an Ed25519 signature of a message that is not a spend.
type Signed struct {
	Key       proof.PublicKey
	Message   []byte
	Signature proof.Signature
}

// checkFitting checks the messages that the vectors can take, and returns the indexes of the rest.
var checkFitting = func(signed []Signed, _ []bool) (rest []int) {
	for i := range signed {
		rest = append(rest, i)
	}
	return rest
}

// CheckRegulars judges the signatures by keys that sign often, if this processor has a quick way, and leaves the rest to others.
// Every signature of Messages passes through it, so a simulation replaces it to count them.
var CheckRegulars = func(signed []Signed, valid []bool, others func([]Signed, []bool)) { others(signed, valid) }

// One gives the verdict of key.Verify, and sooner if the key signs often.
func One(key proof.PublicKey, message []byte, signature proof.Signature) bool {
	return Messages([]Signed{{key, message, signature}})[0]
}

// Messages returns whether each signature is valid, by the rule for spends.
// The quickest are by keys that sign often, and then those of messages of 48 to 175 bytes.
func Messages(signed []Signed) (valid []bool) {
	valid = make([]bool, len(signed))
	for first := 0; first < len(signed); first += Batch {
		CheckRegulars(signed[first:min(first+Batch, len(signed))], valid[first:], checkMessages)
	}
	return valid
}

func checkMessages(signed []Signed, valid []bool) {
	if s := &signed[0]; len(signed) == 1 { // it would leave seven lanes idle
		valid[0] = sigrule.Verify(s.Key, s.Message, s.Signature)
		return
	}
	rest := checkFitting(signed, valid)
	if len(rest) == 0 {
		return
	}
	v := libraryVerifiers.Get().(*ed25519.BatchVerifier)
	defer libraryVerifiers.Put(v)
	v.Reset().ForceNoPublicKeyExpansion()
	for _, i := range rest {
		v.AddWithOptions(signed[i].Key[:], signed[i].Message, signed[i].Signature[:], sigrule.Options)
	}
	_, verdicts := v.Verify(nil)
	for n, i := range rest {
		valid[i] = verdicts[n]
	}
}
