package conns

import (
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"time"
)

// KeyPair is the certificate that clients see. It follows its files, but never
// gives up a certificate that works for one that does not. A nil one stands for
// the certificate that a gateway on loopback makes up.
type KeyPair struct {
	certPath, keyPath string
	current           atomic.Pointer[tls.Certificate]
	// complaint is the last problem that Reload returned.
	complaint string
}

// LoadKeyPair reads a PEM certificate chain and its key.
func LoadKeyPair(certPath, keyPath string) (*KeyPair, error) {
	k := &KeyPair{certPath: certPath, keyPath: keyPath}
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
	offered, err := tls.LoadX509KeyPair(k.certPath, k.keyPath)
	if err != nil {
		return fmt.Errorf("TLS certificate %q and key %q: %w", k.certPath, k.keyPath, err)
	}
	if k.validAt(now) && !inDate(&offered, now) {
		return fmt.Errorf("TLS certificate %q is valid only from %v to %v", k.certPath, offered.Leaf.NotBefore, offered.Leaf.NotAfter)
	}
	k.current.Store(&offered)
	certificateExpiry.Set(float64(offered.Leaf.NotAfter.Unix()))
	return nil
}

// validAt reports whether clients would take the dates of the certificate in use.
func (k *KeyPair) validAt(now time.Time) bool {
	current := k.current.Load()
	return current != nil && inDate(current, now)
}

func inDate(c *tls.Certificate, now time.Time) bool {
	return !now.Before(c.Leaf.NotBefore) && !now.After(c.Leaf.NotAfter)
}

// Certificate returns the one in use.
func (k *KeyPair) Certificate() *tls.Certificate {
	if k == nil {
		return madeUpCertificate()
	}
	return k.current.Load()
}

// OutOfDate says why clients refuse the certificate. It is empty if they do not.
func (k *KeyPair) OutOfDate() string {
	if k == nil || k.validAt(time.Now()) {
		return ""
	}
	return "its TLS certificate has expired, or is not yet valid"
}
