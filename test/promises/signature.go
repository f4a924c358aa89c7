package promises

import (
	"cmp"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"math"
	"math/big"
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

// signedP256 applies ECDSA with SHA-256, and requires R to have x = r and an even y.
//
//nolint:staticcheck // only the deprecated methods do arithmetic on points
func signedP256(key, message, signature []byte) bool {
	curve, digest := elliptic.P256(), sha256.Sum256(message)
	qx, qy := elliptic.UnmarshalCompressed(curve, key)
	rx, ry := elliptic.UnmarshalCompressed(curve, append([]byte{2}, signature[:32]...))
	inRange := func(v *big.Int) bool { return v.Sign() > 0 && v.Cmp(curve.Params().N) < 0 }
	if qx == nil || rx == nil || !inRange(rx) || !inRange(new(big.Int).SetBytes(signature[32:])) {
		return false
	}
	// [s]R = [e]G + [r]Q
	leftX, leftY := curve.ScalarMult(rx, ry, signature[32:])
	gx, gy := curve.ScalarBaseMult(digest[:])
	qx, qy = curve.ScalarMult(qx, qy, signature[:32])
	rightX, rightY := curve.Add(gx, gy, qx, qy)
	return leftX.Cmp(rightX) == 0 && leftY.Cmp(rightY) == 0
}

// The sizes of a spend in its two versions.
const firstSize, secondSize = 162, 170

// spend has one of those sizes.
type spend []byte

func hasSpendSize(b []byte) bool { return len(b) == firstSize || len(b) == secondSize }

func (s spend) stateID() Hash { return hash(stateTag, s[1:66]) }
func (s spend) payload() Hash { return Hash(s[66:98]) }

const noLastRound = math.MaxUint64

func (s spend) lastRound() uint64 {
	if len(s) == firstSize {
		return noLastRound
	}
	return cmp.Or(binary.BigEndian.Uint64(s[firstSize:]), noLastRound)
}

func (s spend) valid(network Hash) bool {
	id, signature := s.stateID(), s[98:firstSize]
	message := slices.Concat([]byte("keelstone/spend"), []byte{'0' + s[0]}, network[:], id[:], s[66:98], s[firstSize:])
	switch {
	case len(s) == firstSize:
		return s[0] == 1 && s[1] == 1 && signed(Hash(s[2:34]), message, signature)
	case s[0] != 2 || binary.BigEndian.Uint64(s[firstSize:]) >= 1<<53:
		return false
	case s[1] == 1:
		return s.lastRound() != noLastRound && signed(Hash(s[2:34]), message, signature)
	}
	return signedP256(s[1:34], message, signature)
}
