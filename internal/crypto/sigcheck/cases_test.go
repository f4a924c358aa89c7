package sigcheck

import (
	"crypto/sha512"
	"encoding/hex"
	"math/rand/v2"
	"slices"

	"filippo.io/edwards25519"

	"keelstone.example/keelstone/proof"
)

var network = proof.Hash{1, 2, 3}

// maker makes spends, including those that no ordinary signer would.
type maker struct {
	*rand.Rand
	bytes *rand.ChaCha8
}

func newMaker(seed byte) maker {
	source := rand.NewChaCha8([32]byte{seed})
	return maker{rand.New(source), source}
}

func (m maker) hash() (h proof.Hash) {
	_, _ = m.bytes.Read(h[:])
	return h
}

func reduced(b [64]byte) *edwards25519.Scalar {
	s, _ := edwards25519.NewScalar().SetUniformBytes(b[:])
	return s
}

func (m maker) scalar() *edwards25519.Scalar {
	h := m.hash()
	return reduced(sha512.Sum512(h[:]))
}

// secretPoint is an encoding of [secret]B plus some point of small order.
type secretPoint struct {
	secret  *edwards25519.Scalar
	encoded [32]byte
}

// torsion lists the points of small order; the first is the identity.
var torsion = func() (points [8]*edwards25519.Point) {
	encoded, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	generator, _ := new(edwards25519.Point).SetBytes(encoded)
	points[0] = edwards25519.NewIdentityPoint()
	for i := 1; i < len(points); i++ {
		points[i] = new(edwards25519.Point).Add(points[i-1], generator)
	}
	return points
}()

func (m maker) point(torsionPart int) secretPoint {
	secret := m.scalar()
	p := new(edwards25519.Point).ScalarBaseMult(secret)
	return secretPoint{secret, [32]byte(p.Add(p, torsion[torsionPart]).Bytes())}
}

// unreduced encodes y = p + n, for n under 19.
func unreduced(n byte, sign byte) [32]byte {
	b := [32]byte(slices.Repeat([]byte{0xff}, 32))
	b[0], b[31] = 0xed+n, 0x7f|sign<<7
	return b
}

// smallPoints is all fourteen encodings of the points of small order.
func smallPoints() (points []secretPoint) {
	encodings := [][32]byte{unreduced(0, 0), unreduced(0, 1), unreduced(1, 0), unreduced(1, 1)}
	for i, p := range torsion {
		e := [32]byte(p.Bytes())
		encodings = append(encodings, e)
		if i%4 == 0 { // x = 0, with the sign bit set
			e[31] |= 0x80
			encodings = append(encodings, e)
		}
	}
	for _, e := range encodings {
		points = append(points, secretPoint{edwards25519.NewScalar(), e})
	}
	return points
}

// sign solves the cofactored equation for a key and a commitment.
func (m maker) sign(key, r secretPoint) proof.Spend {
	source, payload := m.hash(), m.hash()
	hashed := slices.Concat(r.encoded[:], key.encoded[:])
	k := reduced(sha512.Sum512(proof.AppendSpendMessage(hashed, network, proof.StateID(key.encoded, source), payload)))
	s := k.MultiplyAdd(k, key.secret, r.secret)
	return proof.NewSpend(key.encoded, source, payload, proof.Signature(slices.Concat(r.encoded[:], s.Bytes())))
}

// honest returns n valid spends, about the given share of them by three busy owners.
func (m maker) honest(n int, busyShare float64) []proof.Spend {
	busy := []secretPoint{m.point(0), m.point(0), m.point(0)}
	spends := make([]proof.Spend, n)
	for i := range spends {
		key := busy[m.IntN(len(busy))]
		if m.Float64() >= busyShare {
			key = m.point(0)
		}
		spends[i] = m.sign(key, m.point(0))
	}
	return spends
}

// forged returns s with another payload. Only the final equation can tell.
func forged(s proof.Spend) proof.Spend {
	s[proof.SpendPayloadOffset]++
	return s
}

const scalarOffset = proof.SpendSignatureOffset + 32

// shifted returns the spend with delta added to its s, mod L.
func shifted(spend proof.Spend, delta *edwards25519.Scalar) proof.Spend {
	s, _ := edwards25519.NewScalar().SetCanonicalBytes(spend[scalarOffset:])
	copy(spend[scalarOffset:], s.Add(s, delta).Bytes())
	return spend
}

// plusOrder returns the spend with L added to its s, which leaves its equation true.
func plusOrder(spend proof.Spend) proof.Spend {
	order, _ := hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	carry := 0
	for i, b := range order {
		carry += int(spend[scalarOffset+i]) + int(b)
		spend[scalarOffset+i], carry = byte(carry), carry>>8
	}
	return spend
}

// edgeCases returns the unusual spends that the rule accepts, and those it refuses.
func (m maker) edgeCases() (valid, invalid []proof.Spend) {
	for a := range torsion {
		for r := range torsion {
			valid = append(valid, m.sign(m.point(a), m.point(r)))
		}
		for _, small := range smallPoints() {
			valid = append(valid, m.sign(m.point(a), small))
			invalid = append(invalid, m.sign(small, m.point(a)))
		}
	}
	for _, s := range valid {
		invalid = append(invalid, forged(s), plusOrder(s))
	}
	for _, key := range smallPoints() {
		for _, r := range smallPoints() {
			invalid = append(invalid, m.sign(key, r))
		}
	}
	for n := range byte(2 * 17) { // the other unreduced encodings, on the curve or not
		odd := secretPoint{edwards25519.NewScalar(), unreduced(2+n/2, n%2)}
		invalid = append(invalid, m.sign(odd, m.point(0)), m.sign(m.point(0), odd))
	}
	for s, multiple := valid[0], 1; multiple < 16; multiple++ {
		s = plusOrder(s)
		invalid = append(invalid, s)
	}
	return valid, append(invalid, proof.Spend{})
}

func flatten(spends []proof.Spend) []byte {
	flat := make([]byte, 0, len(spends)*proof.SpendSize)
	for i := range spends {
		flat = append(flat, spends[i][:]...)
	}
	return flat
}
