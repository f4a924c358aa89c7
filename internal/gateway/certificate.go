package gateway

import (
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"time"
)

// keyPair is the certificate that clients see. It follows its files, but never
// gives up a certificate that works for one that does not.
type keyPair struct {
	certPath, keyPath string
	current           atomic.Pointer[tls.Certificate]
	// complaint is the last problem that reload returned.
	complaint string
}

func newKeyPair(certPath, keyPath string) (*keyPair, error) {
	k := &keyPair{certPath: certPath, keyPath: keyPath}
	return k, k.load(time.Now())
}

// reload takes up what the files now hold. It returns each problem once.
func (k *keyPair) reload(now time.Time) error {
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

func (k *keyPair) load(now time.Time) error {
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
func (k *keyPair) validAt(now time.Time) bool {
	current := k.current.Load()
	return current != nil && inDate(current, now)
}

func inDate(c *tls.Certificate, now time.Time) bool {
	return !now.Before(c.Leaf.NotBefore) && !now.After(c.Leaf.NotAfter)
}

// outOfDate says why clients refuse the gateway's certificate. It is empty if they do not, or it has none.
func (g *Gateway) outOfDate() string {
	if g.keyPair == nil || g.keyPair.validAt(time.Now()) {
		return ""
	}
	return "its TLS certificate has expired, or is not yet valid"
}
