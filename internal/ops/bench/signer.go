package bench

import (
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"keelstone.example/keelstone/proof"
)

// keyPair is a secret scalar and the encoding of its multiple of the base point.
type keyPair struct {
	secret edwards25519.Scalar
	public proof.PublicKey
}

// pairBatch key pairs share one field inversion.
const pairBatch = 256

// signer makes valid, distinct Ed25519 keys and signatures at a small part of
// the usual cost. Each key and nonce is the one before plus a fixed step, so it
// takes one point addition instead of a scalar multiplication.
//
// Related nonces give away the key. That is fine for throwaway keys only.
type signer struct {
	network     proof.Hash
	secret      *edwards25519.Scalar
	secretStep  *edwards25519.Scalar
	point, step *edwards25519.Point
	pairs       [pairBatch]keyPair
	left        int // unused pairs
	unique      proof.Hash
}

func newSigner(network proof.Hash) *signer {
	s := &signer{network: network, secret: randomScalar(), secretStep: randomScalar(), unique: randomHash()}
	s.point = new(edwards25519.Point).ScalarBaseMult(s.secret)
	s.step = new(edwards25519.Point).ScalarBaseMult(s.secretStep)
	return s
}

func randomHash() (h proof.Hash) {
	rand.Read(h[:])
	return h
}

func randomScalar() *edwards25519.Scalar {
	seed := randomHash()
	return hashToScalar(new(edwards25519.Scalar), seed[:])
}

func hashToScalar(s *edwards25519.Scalar, b []byte) *edwards25519.Scalar {
	wide := sha512.Sum512(b)
	_, _ = s.SetUniformBytes(wide[:]) // fails only on a wrong length
	return s
}

// newHash returns a value that no run has used before.
func (s *signer) newHash() proof.Hash {
	binary.LittleEndian.PutUint64(s.unique[:], binary.LittleEndian.Uint64(s.unique[:])+1)
	return s.unique
}

// newPair returns an unused key pair, for an owner or a nonce.
func (s *signer) newPair() keyPair {
	if s.left == 0 {
		s.refill()
	}
	s.left--
	return s.pairs[s.left]
}

// refill steps the point pairBatch times, and encodes the results with
// Montgomery's trick: invert the product of the Zs, then peel them off.
func (s *signer) refill() {
	var points [pairBatch]struct{ x, y, z, before field.Element }
	product := new(field.Element).One()
	for i := range points {
		s.pairs[i].secret = *s.secret.Add(s.secret, s.secretStep)
		x, y, z, _ := s.point.Add(s.point, s.step).ExtendedCoordinates()
		p := &points[i]
		p.x, p.y, p.z, p.before = *x, *y, *z, *product
		product.Multiply(product, z)
	}
	inverse := product.Invert(product)
	for i := pairBatch - 1; i >= 0; i-- {
		p, public := &points[i], &s.pairs[i].public
		zInverse := p.before.Multiply(&p.before, inverse)
		inverse.Multiply(inverse, &p.z)
		copy(public[:], p.y.Multiply(&p.y, zInverse).Bytes())
		public[31] |= byte(p.x.Multiply(&p.x, zInverse).IsNegative() << 7)
	}
	s.left = pairBatch
}

// sign spends owner's state source to a new payload.
func (s *signer) sign(owner *keyPair, source proof.Hash) proof.Spend {
	nonce, payload := s.newPair(), s.newHash()
	var buffer [2*len(proof.PublicKey{}) + proof.SpendMessageSize]byte
	message := append(append(buffer[:0], nonce.public[:]...), owner.public[:]...)
	message = proof.AppendSpendMessage(message, s.network, proof.StateID(owner.public, source), payload)

	var k edwards25519.Scalar
	var signature proof.Signature
	copy(signature[:], nonce.public[:])
	copy(signature[32:], k.MultiplyAdd(hashToScalar(&k, message), &owner.secret, &nonce.secret).Bytes())
	return proof.NewSpend(owner.public, source, payload, signature)
}

// signNew spends a new state of a new owner.
func (s *signer) signNew() proof.Spend {
	owner := s.newPair()
	return s.sign(&owner, s.newHash())
}
