package bench

import (
	"crypto/elliptic"
	"crypto/sha256"
	"math/big"

	"filippo.io/nistec"

	"keelstone.example/keelstone/proof"
)

var p256Order = elliptic.P256().Params().N

// p256Pair is a secret scalar and its multiple of the generator.
type p256Pair struct {
	secret *big.Int
	public proof.P256Key
}

// p256Walk makes P-256 keys and nonces as signer does for Ed25519: each is the one
// before plus a fixed step. They are for throwing away.
type p256Walk struct {
	secret, secretStep *big.Int
	point, step        *nistec.P256Point
}

func newP256Walk() *p256Walk {
	secret, step := randomHash(), randomHash()
	w := &p256Walk{secret: new(big.Int).SetBytes(secret[:]), secretStep: new(big.Int).SetBytes(step[:])}
	// These fail only for a scalar of another length.
	w.point, _ = nistec.NewP256Point().ScalarBaseMult(secret[:])
	w.step, _ = nistec.NewP256Point().ScalarBaseMult(step[:])
	return w
}

func (w *p256Walk) next() *p256Pair {
	secret := new(big.Int).Add(w.secret, w.secretStep)
	w.secret = secret.Mod(secret, p256Order)
	return &p256Pair{secret, proof.P256Key(w.point.Add(w.point, w.step).BytesCompressed())}
}

// sign returns r and s = (digest + r * secret) / nonce, for the nonce whose point has an even y.
func (w *p256Walk) sign(owner *p256Pair, message []byte) (signature proof.Signature) {
	nonce, digest := w.next(), sha256.Sum256(message)
	s := new(big.Int).SetBytes(nonce.public[1:])
	s.Mul(s, owner.secret).Add(s, new(big.Int).SetBytes(digest[:]))
	s.Mul(s, new(big.Int).ModInverse(nonce.secret, p256Order))
	if oddY := nonce.public[0]%2 == 1; oddY {
		s.Neg(s)
	}
	copy(signature[:32], nonce.public[1:])
	s.Mod(s, p256Order).FillBytes(signature[32:])
	return signature
}
