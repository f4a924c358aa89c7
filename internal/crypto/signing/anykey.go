package signing

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"

	"keelstone.example/keelstone/proof"
)

// By signs with an Ed25519 key that is in memory or elsewhere. One that is elsewhere may take seconds, or fail.
func By(key crypto.Signer, message []byte) (signature proof.Signature, err error) {
	if inMemory, ok := key.(ed25519.PrivateKey); ok {
		return Sign(inMemory, message), nil
	}
	made, err := key.Sign(nil, message, crypto.Hash(0))
	copy(signature[:], made)
	return signature, err
}

// Secret returns a value that only someone who can sign with the key can learn, and so needs no file.
// It is the hash of a signature that is never sent. Ed25519 gives the same one each time, wherever the key is kept.
func Secret(key crypto.Signer) (proof.Hash, error) {
	signature, err := By(key, []byte("keelstone/secret1"))
	return sha256.Sum256(signature[:]), err
}
