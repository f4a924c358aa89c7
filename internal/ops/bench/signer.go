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
	p256   *p256Pair // of a P-256 owner, in place of the rest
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

	p256                *p256Walk
	p256Share, p256Owed float64 // each owner adds the share, and one that makes a whole is P-256
}

func newSigner(network proof.Hash) *signer {
	s := &signer{network: network, secret: randomScalar(), secretStep: randomScalar(), unique: randomHash()}
	s.point = new(edwards25519.Point).ScalarBaseMult(s.secret)
	s.step = new(edwards25519.Point).ScalarBaseMult(s.secretStep)
	return s
}

// withP256 makes a share of the signer's owners P-256.
func (s *signer) withP256(share float64) *signer {
	s.p256, s.p256Share, s.p256Owed = newP256Walk(), share, float64(randomHash()[0])/256
	return s
}

// newOwner returns an unused key of either scheme.
func (s *signer) newOwner() keyPair {
	s.p256Owed += s.p256Share
	if s.p256Owed < 1 {
		return s.newPair()
	}
	s.p256Owed--
	return keyPair{p256: s.p256.next()}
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
func (s *signer) sign(owner *keyPair, source proof.Hash) proof.SignedSpend {
	if owner.p256 != nil {
		spend := proof.SignedSpend{Owner: owner.p256.public.Owner(), Source: source, Payload: s.newHash()}
		spend.Signature = s.p256.sign(owner.p256, spend.Message(s.network))
		return spend
	}
	nonce, payload := s.newPair(), s.newHash()
	var buffer [2*len(proof.PublicKey{}) + proof.SpendMessageSize]byte
	message := append(append(buffer[:0], nonce.public[:]...), owner.public[:]...)
	message = proof.AppendSpendMessage(message, s.network, proof.StateID(owner.public, source), payload)

	var k edwards25519.Scalar
	var signature proof.Signature
	copy(signature[:], nonce.public[:])
	copy(signature[32:], k.MultiplyAdd(hashToScalar(&k, message), &owner.secret, &nonce.secret).Bytes())
	return proof.SignedSpend{Owner: owner.public.Owner(), Source: source, Payload: payload, Signature: signature}
}

// signNew spends a new state of a new owner.
func (s *signer) signNew() proof.SignedSpend {
	owner := s.newOwner()
	return s.sign(&owner, s.newHash())
}
