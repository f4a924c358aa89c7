package conns

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"slices"
	"time"
)

// A client takes a certificate while every certificate on some path from it to a trusted root is in date.
// So an intermediate or a root can end its life, and a lapsed certificate that no path needs cannot.

// maxPaths bounds the search in a file whose certificates vouch for one another.
const maxPaths = 100

// certPath runs from a gateway's certificate through its issuers.
type certPath []*x509.Certificate

// validity holds the paths that clients may build for one certificate. It has at least one.
type validity []certPath

// validityOf finds the paths to the network's roots or the system's. If there
// are none, clients have a root that is unknown here, and each path goes as far as the chain does.
func validityOf(chain, roots []*x509.Certificate, now time.Time) validity {
	var trusted, open validity
	queue := []certPath{chain[:1]}
	for i := 0; i < len(queue); i++ {
		p := queue[i]
		top := p[len(p)-1]
		if slices.ContainsFunc(roots, top.Equal) {
			trusted = append(trusted, p)
			continue
		}
		// The system's roots cannot be listed. One that has lapsed is found by the time at which it issued top.
		for _, at := range []time.Time{now, top.NotBefore} {
			public, _ := top.Verify(x509.VerifyOptions{CurrentTime: at})
			for _, rest := range public {
				trusted = append(trusted, slices.Concat(p, rest[1:]))
			}
		}
		known := len(queue)
		for _, issuer := range slices.Concat(roots, chain[1:]) {
			if len(queue) < maxPaths && !slices.ContainsFunc(p, issuer.Equal) && bytes.Equal(top.RawIssuer, issuer.RawSubject) && top.CheckSignatureFrom(issuer) == nil {
				queue = append(queue, append(slices.Clip(p), issuer))
			}
		}
		if len(queue) == known {
			open = append(open, p)
		}
	}
	if len(trusted) > 0 {
		return trusted
	}
	return open
}

// best returns the path that lasts longest, of those that are in date if any is.
func (v validity) best(now time.Time) certPath {
	inDate := slices.DeleteFunc(slices.Clone(v), func(p certPath) bool { return p.check(now) != nil })
	if len(inDate) > 0 {
		v = inDate
	}
	return slices.MaxFunc(v, func(a, b certPath) int { return a.end().Compare(b.end()) })
}

// end is when the first of the path's certificates expires.
func (p certPath) end() time.Time {
	return slices.MinFunc(p, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// check names the first certificate that is out of date, as its owner must renew that one.
func (p certPath) check(now time.Time) error {
	for i, c := range p {
		which := "its TLS certificate"
		if i > 0 {
			which = fmt.Sprintf("the certificate of %q, on which its TLS certificate depends,", cmp.Or(c.Subject.CommonName, c.Subject.String()))
		}
		switch {
		case now.After(c.NotAfter):
			return fmt.Errorf("%s has expired: it was valid until %s", which, c.NotAfter.UTC().Format(time.RFC3339))
		case now.Before(c.NotBefore):
			return fmt.Errorf("%s is not yet valid: it is from %s", which, c.NotBefore.UTC().Format(time.RFC3339))
		}
	}
	return nil
}

// parseRoots passes over what it cannot read, as clients do.
func parseRoots(text string) (roots []*x509.Certificate) {
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		if root, err := x509.ParseCertificate(block.Bytes); err == nil {
			roots = append(roots, root)
		}
	}
	return roots
}
