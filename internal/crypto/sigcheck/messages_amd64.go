//go:build !purego

package sigcheck

import "keelstone.example/keelstone/internal/crypto/sigcheck/edwards"

func init() {
	if edwards.Supported {
		checkFitting, CheckRegulars = checkMessagesWithVectors, regularSigners.check
	}
}

// minVectorMessage is the shortest that takes two blocks of SHA-512, as a spend's does.
const minVectorMessage = edwards.MaxMessage - 127

func checkMessagesWithVectors(signed []Signed, valid []bool) (rest []int) {
	v := takeVerifier()
	var added []int
	for i := range signed {
		s := &signed[i]
		if !worthVectors(len(signed)) || len(s.Message) < minVectorMessage || len(s.Message) > edwards.MaxMessage {
			rest = append(rest, i)
			continue
		}
		v.Add((*[32]byte)(&s.Key), s.Message, (*[64]byte)(&s.Signature), &noXs)
		added = append(added, i)
	}
	verdicts := make([]bool, len(added))
	v.Verify(verdicts, nil)
	returnVerifier(v)
	for n, i := range added {
		valid[i] = verdicts[n]
	}
	return rest
}
