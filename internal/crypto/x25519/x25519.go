// Package x25519 does many key exchanges (RFC 7748) with one private key. With
// AVX-512 IFMA it does eight in about the time that crypto/ecdh takes for one,
// and with AVX2 for three or four. Elsewhere it calls crypto/ecdh. Its time does not
// depend on the key.
package x25519

import "crypto/ecdh"

//go:generate go run -C ../sigcheck/edwards/gen . -curve x25519 -out ../../../x25519/kernels_amd64.s -pkg x25519

// Point is a public key or a shared secret.
type Point = [32]byte

// Lanes is how many exchanges are made at a time. Fewer take as long.
const Lanes = 8

// exchange is the fastest way that this processor has.
var exchange = exchangeSingly

// Exchange replaces each public key with the secret that it shares with key,
// which must be an X25519 key. A point of small order gives zeros, which the
// caller must refuse.
func Exchange(key *ecdh.PrivateKey, points []Point) { exchange(key, points) }

func exchangeSingly(key *ecdh.PrivateKey, points []Point) {
	for i := range points {
		public, _ := ecdh.X25519().NewPublicKey(points[i][:]) // any 32 bytes will do
		secret, _ := key.ECDH(public)                         // nil in place of zeros
		points[i] = Point{}
		copy(points[i][:], secret)
	}
}
