package promises

import (
	"crypto/sha512"
	"slices"

	"filippo.io/edwards25519"
)

// signed applies ZIP-215, and refuses keys of small order.
func signed(key Hash, message, signature []byte) bool {
	a, errA := new(edwards25519.Point).SetBytes(key[:])
	r, errR := new(edwards25519.Point).SetBytes(signature[:32])
	s, errS := new(edwards25519.Scalar).SetCanonicalBytes(signature[32:])
	if errA != nil || errR != nil || errS != nil || smallOrder(a) {
		return false
	}
	digest := sha512.Sum512(slices.Concat(signature[:32], key[:], message))
	k, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:]) // fails only on another length
	p := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(k, a.Negate(a), s)
	return smallOrder(p.Subtract(p, r))
}

func smallOrder(p *edwards25519.Point) bool {
	return new(edwards25519.Point).MultByCofactor(p).Equal(edwards25519.NewIdentityPoint()) == 1
}

const spendSize = 162

type spend [spendSize]byte

func (s *spend) stateID() Hash { return hash(stateTag, s[1:66]) }
func (s *spend) payload() Hash { return Hash(s[66:98]) }

func (s *spend) valid(network Hash) bool {
	id := s.stateID()
	message := slices.Concat([]byte("keelstone/spend1"), network[:], id[:], s[66:98])
	return s[0] == 1 && s[1] == 1 && signed(Hash(s[2:34]), message, s[98:])
}
