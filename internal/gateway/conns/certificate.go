package conns

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// KeyPair is the certificate that clients see. It follows its files, but never
// gives up a certificate that works for one that does not. A nil one stands for
// the certificate that a gateway on loopback makes up.
type KeyPair struct {
	certPath, keyPath string
	roots             []*x509.Certificate
	current           atomic.Pointer[served]
	// complaint is the last problem that Reload returned.
	complaint string
}

// served is a certificate chain with its key, and when clients take it.
type served struct {
	tls.Certificate
	validity validity
}

// LoadKeyPair reads a PEM certificate chain and its key. roots are those that the network's file gives clients, as PEM.
func LoadKeyPair(certPath, keyPath, roots string) (*KeyPair, error) {
	k := &KeyPair{certPath: certPath, keyPath: keyPath, roots: parseRoots(roots)}
	return k, k.load(time.Now())
}

// Reload takes up what the files now hold. It returns each problem once.
func (k *KeyPair) Reload(now time.Time) error {
	err := k.load(now)
	if err == nil {
		k.complaint = ""
		return nil
	}
	if err.Error() == k.complaint {
		return nil
	}
	k.complaint = err.Error()
	return err
}

func (k *KeyPair) load(now time.Time) error {
	current := k.current.Load()
	offered, err := k.read(current, now)
	if err != nil {
		return fmt.Errorf("TLS certificate %q and key %q: %w", k.certPath, k.keyPath, err)
	}
	path := offered.validity.best(now)
	if err := path.check(now); err != nil && current != nil && current.check(now) == nil {
		return fmt.Errorf("clients would refuse a gateway with %q: %w", k.certPath, err)
	}
	k.current.Store(offered)
	certificateExpiry.Set(float64(path.end().Unix()))
	return nil
}

// read returns current if the files still hold it, which saves checking its signatures every second.
func (k *KeyPair) read(current *served, now time.Time) (*served, error) {
	pair, err := tls.LoadX509KeyPair(k.certPath, k.keyPath)
	if err != nil {
		return nil, err
	}
	if current != nil && slices.EqualFunc(pair.Certificate, current.Certificate.Certificate, bytes.Equal) {
		return current, nil
	}
	chain, err := x509.ParseCertificates(slices.Concat(pair.Certificate...)) // a client refuses a chain if it cannot parse all of it
	if err != nil {
		return nil, err
	}
	return &served{pair, validityOf(chain, k.roots, now)}, nil
}

func (s *served) check(now time.Time) error { return s.validity.best(now).check(now) }

// Certificate returns the one in use.
func (k *KeyPair) Certificate() *tls.Certificate {
	if k == nil {
		return madeUpCertificate()
	}
	return &k.current.Load().Certificate
}

// OutOfDate says why clients refuse the certificate. It is empty if they do not.
func (k *KeyPair) OutOfDate() string {
	if k == nil {
		return ""
	}
	if err := k.current.Load().check(time.Now()); err != nil {
		return err.Error()
	}
	return ""
}
