package config

import (
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// NewKey makes an Ed25519 key.
func NewKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // the system's randomness never fails
	return key
}

// PublicKey returns a key's public half.
func PublicKey(key ed25519.PrivateKey) proof.PublicKey {
	return proof.PublicKey(key.Public().(ed25519.PublicKey))
}

// WriteKey stores a private key as PKCS #8 PEM, readable only by its owner.
// It never replaces a file.
func WriteKey(path string, key any) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return disk.CreatePath(path, 0o600, contents(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})))
}

// ReadKey reads an Ed25519 key that WriteKey, or OpenSSL, wrote.
func ReadKey(path string) (ed25519.PrivateKey, error) {
	parsed, err := readPrivateKey(path)
	if err != nil {
		return nil, err
	}
	if key, ok := parsed.(ed25519.PrivateKey); ok {
		return key, nil
	}
	return nil, fmt.Errorf("%s is not an Ed25519 private key in PEM form; `keelstone keygen` makes one", path)
}

// ReadOwnerKey is ReadKey for an owner, whose key may also be P-256.
func ReadOwnerKey(path string) (crypto.Signer, error) {
	parsed, err := readPrivateKey(path)
	if err != nil {
		return nil, err
	}
	if key, ok := parsed.(crypto.Signer); ok {
		if _, err := proof.NewOwner(key.Public()); err == nil {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s is not an Ed25519 private key, or a P-256 one, in PKCS #8 PEM; `keelstone keygen` makes one", path)
}

// readPrivateKey returns nil for a file that is not PKCS #8 PEM.
func readPrivateKey(path string) (key any, err error) {
	data, err := ReadText(path)
	if block, _ := pem.Decode(data); block != nil {
		key, _ = x509.ParsePKCS8PrivateKey(block.Bytes)
	}
	return key, err
}
