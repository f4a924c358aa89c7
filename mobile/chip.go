package mobile

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"fmt"
	"io"
)

// Chip is a P-256 key in a phone's secure hardware. The app implements it.
type Chip interface {
	// PublicKey returns what Android's PublicKey.getEncoded gives, or iOS's SecKeyCopyExternalRepresentation.
	PublicKey() ([]byte, error)
	// SignDigest signs 32 bytes as they are, and returns DER: NONEwithECDSA, or ecdsaSignatureDigestX962SHA256.
	SignDigest(digest []byte) ([]byte, error)
}

const uncompressedPointSize = 65

type chipSigner struct {
	chip   Chip
	public crypto.PublicKey
}

func newChipSigner(chip Chip) (crypto.Signer, error) {
	s := chipSigner{chip: chip}
	encoded, err := chip.PublicKey()
	switch {
	case err != nil:
	case len(encoded) == uncompressedPointSize:
		s.public, err = ecdsa.ParseUncompressedPublicKey(elliptic.P256(), encoded)
	default:
		s.public, err = x509.ParsePKIXPublicKey(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("the chip's key: %w", err)
	}
	return s, nil
}

func (s chipSigner) Public() crypto.PublicKey { return s.public }

func (s chipSigner) Sign(_ io.Reader, digest []byte, _ crypto.SignerOpts) ([]byte, error) {
	return s.chip.SignDigest(digest)
}
