package config

import (
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// NewKey makes an Ed25519 key.
func NewKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // the system's randomness never fails
	return key
}

// PublicKey returns a key's public half.
func PublicKey(key crypto.Signer) proof.PublicKey {
	return proof.PublicKey(key.Public().(ed25519.PublicKey))
}

// WriteKey stores a private key as PKCS #8 PEM, readable only by its owner.
// It never replaces a file.
func WriteKey(path string, key any) error { return writeKey(disk.CreatePath, path, key) }

// ReplaceKey is WriteKey for a key that may be there already. That one stays until the new one is durable.
func ReplaceKey(path string, key any) error { return writeKey(disk.ReplacePath, path, key) }

func writeKey(write func(string, fs.FileMode, func(io.Writer) error) error, path string, key any) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return write(path, 0o600, contents(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})))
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
	return nil, fmt.Errorf("%s is not an Ed25519 private key, but one of another kind; `keelstone keygen` makes one", path)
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
	return nil, fmt.Errorf("%s is not an Ed25519 private key, or a P-256 one, but one of another kind", path)
}

// readPrivateKey reads the one key in a PEM file, and passes over its certificates and parameters.
func readPrivateKey(path string) (key any, err error) {
	data, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	var others []string
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		earlier := key
		switch {
		case block.Type == "ENCRYPTED PRIVATE KEY" || block.Headers["Proc-Type"] != "":
			return nil, fmt.Errorf("%s is encrypted with a passphrase; `openssl pkey -in FILE -out NEW` writes a copy without one", path)
		case block.Type == "PRIVATE KEY":
			key, err = x509.ParsePKCS8PrivateKey(block.Bytes)
		case block.Type == "EC PRIVATE KEY":
			key, err = x509.ParseECPrivateKey(block.Bytes)
		default:
			others = append(others, block.Type)
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("%s: its private key is damaged, or of an unknown kind: %w", path, err)
		}
		if earlier != nil {
			return nil, fmt.Errorf("%s holds more than one private key; keep only the one to use", path)
		}
	}
	switch {
	case key != nil:
		return key, nil
	case others != nil:
		return nil, fmt.Errorf("%s is not an Ed25519 private key in PKCS #8 PEM: it holds only %.80s", path, strings.Join(others, " and "))
	}
	return nil, fmt.Errorf("%s is not an Ed25519 private key in PEM form; `keelstone keygen` makes one, and `openssl pkey -inform DER` converts a binary one", path)
}
