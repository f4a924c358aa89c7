package config

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Version is the format of the JSON files in a folder.
const Version = 1

// Exists reports whether anything has this path.
func Exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// WriteFile durably replaces a file that people read or edit. After a crash it
// has its old contents or its new ones.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	return disk.ReplacePath(path, mode, contents(data))
}

// Rename durably moves a file or a folder.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(to))
}

// SyncDir makes a folder's entries durable.
func SyncDir(dir string) error { return disk.OS(dir).SyncDir(".") }

func contents(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

// WriteJSON is WriteFile for a value that has a "version" field.
func WriteJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(path, append(data, '\n'), 0o644)
}

// PlainText undoes what Windows editors and shells do to a text file: a byte
// order mark, with or without UTF-16.
func PlainText(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	return text, err
}

// ReadText reads a file that people may have saved, as UTF-8.
func ReadText(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return PlainText(data)
}

// ReadJSON reads what WriteJSON wrote. A misspelt setting is an error.
func ReadJSON(path string, v any) error {
	data, err := ReadText(path)
	if err != nil {
		return err
	}
	if err := decodeJSON(data, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func decodeJSON(data []byte, v any) error {
	var head struct{ Version int }
	if err := json.Unmarshal(data, &head); err != nil {
		return err
	}
	if head.Version != Version {
		return fmt.Errorf(`"version" is %d, and this release reads version %d`, head.Version, Version)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(v)
}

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
