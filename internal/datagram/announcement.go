package datagram

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"keelstone.example/keelstone/proof"
)

// KeyLife is how long after its announcement a key may be used.
const KeyLife = 24 * time.Hour

// InDate reports whether a key that was announced at this time may still be used.
// It also bounds how far ahead an announcement may be dated. Otherwise whoever once
// had a gateway's TLS key could sign one that a phone keeps after the certificate has expired.
func InDate(announced int64, now time.Time) bool {
	return now.Sub(time.UnixMilli(announced)).Abs() < KeyLife
}

// keyDomain starts as TLS 1.3 starts what it signs, so that no signature made for
// a TLS handshake of any version can pass as an announcement's, nor the reverse.
var keyDomain = strings.Repeat(" ", 64) + "keelstone/datagram1 key\x00"

// Announcement is a gateway's sealing key and its clock, signed with its TLS key.
type Announcement struct {
	Key       [32]byte
	Time      int64 // Unix milliseconds
	Signature []byte
	Chain     [][]byte // DER certificates, the gateway's first
}

// Announce signs a key with a certificate's, which must be ECDSA or RSA.
func Announce(network proof.Hash, key [32]byte, now int64, certificate *tls.Certificate) (a Announcement, err error) {
	signer, ok := certificate.PrivateKey.(crypto.Signer)
	if !ok {
		return a, errors.New("the certificate's key cannot sign")
	}
	a = Announcement{Key: key, Time: now, Chain: certificate.Certificate}
	digest := sha256.Sum256(a.Message(network))
	a.Signature, err = signer.Sign(rand.Reader, digest[:], crypto.SHA256)
	return a, err
}

// Message returns what is signed.
func (a Announcement) Message(network proof.Hash) []byte {
	return a.appendFacts(append([]byte(keyDomain), network[:]...))
}

func (a Announcement) appendFacts(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(append(dst, a.Key[:]...), uint64(a.Time))
}

// Encode returns the binary form.
func (a Announcement) Encode() []byte {
	b := appendField(a.appendFacts(nil), a.Signature)
	for _, certificate := range a.Chain {
		b = appendField(b, certificate)
	}
	return b
}

// ParseAnnouncement reads the binary form. It verifies nothing.
func ParseAnnouncement(b []byte) (a Announcement, err error) {
	if len(b) < len(a.Key)+8 {
		return a, errMalformed
	}
	a.Key, a.Time = [32]byte(b), int64(binary.BigEndian.Uint64(b[len(a.Key):]))
	var fields [][]byte
	for rest := b[len(a.Key)+8:]; len(rest) > 0; {
		field, after, ok := cutField(rest)
		if !ok {
			return a, errMalformed
		}
		fields, rest = append(fields, field), after
	}
	if len(fields) < 2 {
		return a, errMalformed
	}
	a.Signature, a.Chain = fields[0], fields[1:]
	return a, nil
}

// maxVerified bounds the announcements that a Trust remembers.
const maxVerified = 1024

// Trust verifies announcements, each only once. It is safe for concurrent use.
type Trust struct {
	Network proof.Hash
	Roots   *x509.CertPool // nil for the system's

	mu       sync.RWMutex
	verified map[announced]Announcement
}

type announced struct{ name, encoded string }

// Verify checks an announcement from the gateway with this name. The empty name
// is for a gateway whose URL is plain HTTP on loopback: no one vouches for that.
func (t *Trust) Verify(encoded []byte, name string, now time.Time) (Announcement, error) {
	t.mu.RLock()
	a, known := t.verified[announced{name, string(encoded)}]
	t.mu.RUnlock()
	if !known {
		var err error
		a, err = t.check(encoded, name, now)
		if err != nil {
			return a, err
		}
		t.remember(announced{name, string(encoded)}, a)
	}
	if !InDate(a.Time, now) {
		return a, errors.New("the gateway's key has expired, or this clock is wrong")
	}
	return a, nil
}

func (t *Trust) remember(key announced, a Announcement) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.verified == nil || len(t.verified) >= maxVerified {
		t.verified = map[announced]Announcement{}
	}
	t.verified[key] = a
}

var signatureAlgorithms = map[x509.PublicKeyAlgorithm]x509.SignatureAlgorithm{x509.ECDSA: x509.ECDSAWithSHA256, x509.RSA: x509.SHA256WithRSA}

func (t *Trust) check(encoded []byte, name string, now time.Time) (Announcement, error) {
	a, err := ParseAnnouncement(encoded)
	if err != nil {
		return a, err
	}
	options := x509.VerifyOptions{DNSName: name, Roots: t.Roots, Intermediates: x509.NewCertPool(), CurrentTime: now}
	chain := make([]*x509.Certificate, len(a.Chain))
	for i, der := range a.Chain {
		chain[i], err = x509.ParseCertificate(der)
		if err != nil {
			return a, fmt.Errorf("the gateway's certificate: %w", err)
		}
		options.Intermediates.AddCert(chain[i])
	}
	own := chain[0]
	if name != "" {
		chains, err := own.Verify(options)
		if err != nil {
			return a, fmt.Errorf("the gateway's certificate: %w", err)
		}
		if !slices.ContainsFunc(chains, func(chain []*x509.Certificate) bool { return !slices.ContainsFunc(chain, hasRareConstraint) }) {
			return a, errors.New("the gateway's chain has constraints on policies, email addresses or URIs, which only TLS may check")
		}
	}
	if err := own.CheckSignature(signatureAlgorithms[own.PublicKeyAlgorithm], a.Message(t.Network), a.Signature); err != nil {
		return a, fmt.Errorf("the signature on the gateway's key: %w", err)
	}
	return a, nil
}

var policyMappings, policyConstraints = asn1.ObjectIdentifier{2, 5, 29, 33}, asn1.ObjectIdentifier{2, 5, 29, 36}

// hasRareConstraint reports what the protocol leaves out, so that a client whose platform
// checks chains only within TLS has a short list of rules to write. It then uses HTTPS.
func hasRareConstraint(c *x509.Certificate) bool {
	otherNames := len(c.PermittedEmailAddresses) + len(c.ExcludedEmailAddresses) + len(c.PermittedURIDomains) + len(c.ExcludedURIDomains)
	return otherNames > 0 || slices.ContainsFunc(c.Extensions, func(e pkix.Extension) bool {
		return e.Id.Equal(policyMappings) || e.Id.Equal(policyConstraints)
	})
}
