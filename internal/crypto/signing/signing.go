// Package signing makes the signatures that nodes make many times a round.
package signing

import (
	"crypto/ed25519"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"keelstone.example/keelstone/proof"
)

// Sign returns the same bytes as ed25519.Sign, also in constant time, and sooner where there is AVX2.
func Sign(key ed25519.PrivateKey, message []byte) proof.Signature {
	return proof.Signature(voi.Sign(voi.PrivateKey(key), message))
}
