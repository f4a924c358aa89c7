package gateway_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
)

// issuer is a name and a key, which several certificates may vouch for.
type issuer struct {
	name string
	key  *ecdsa.PrivateKey
}

func newIssuer(name string) issuer {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	return issuer{name, key}
}

// certify returns a PEM certificate for subject that ends after life.
func (i issuer) certify(t *testing.T, subject issuer, life time.Duration) string {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: subject.name}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(life),
		IsCA: subject.name != "gateway", BasicConstraintsValid: true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, &x509.Certificate{Subject: pkix.Name{CommonName: i.name}}, subject.key.Public(), i.key)
	if err != nil {
		t.Fatal(err)
	}
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
}

// clientTakes is the verdict of Go's TLS client on a chain.
func clientTakes(t *testing.T, config gateway.Config, roots string) bool {
	pair, err := tls.LoadX509KeyPair(config.CertFile, config.KeyFile)
	if err != nil {
		t.Fatal(err)
	}
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool()}
	options.Roots.AppendCertsFromPEM([]byte(roots))
	for _, der := range pair.Certificate[1:] {
		options.Intermediates.AppendCertsFromPEM(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
	}
	_, err = pair.Leaf.Verify(options)
	return err == nil
}

func TestAGatewayIsReadyForAsLongAsClientsTakeItsChain(t *testing.T) {
	const short, long = 10 * time.Second, time.Hour
	own, middle, root, other := newIssuer("gateway"), newIssuer("intermediate"), newIssuer("root"), newIssuer("other")
	type link struct {
		by, of issuer
		life   time.Duration
	}
	for name, c := range map[string]struct {
		chain      []link // after the gateway's own
		root, want time.Duration
		unlisted   bool // the network file does not have the root
	}{
		"the intermediate lapses":             {chain: []link{{root, middle, short}}, root: long, want: short},
		"it lapses under an unknown root":     {chain: []link{{root, middle, short}}, root: long, want: short, unlisted: true},
		"the root lapses":                     {chain: []link{{root, middle, long}}, root: short, want: short},
		"only the file has the root renewed":  {chain: []link{{root, middle, long}, {root, root, long}}, root: short, want: short},
		"only clients have the root renewed":  {chain: []link{{root, middle, long}, {root, root, short}}, root: long, want: long},
		"the intermediate is there twice":     {chain: []link{{root, middle, short}, {root, middle, long}}, root: long, want: long},
		"a cross-signature lapses":            {chain: []link{{root, middle, long}, {other, root, short}}, root: long, want: long},
		"an unrelated certificate lapses":     {chain: []link{{other, other, short}, {root, middle, long}}, root: long, want: long, unlisted: true},
		"two authorities certify one another": {chain: []link{{root, middle, long}, {middle, root, long}}, root: long, want: long, unlisted: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began, chain, roots := time.Now(), middle.certify(t, own, 2*long), root.certify(t, root, c.root)
				for _, l := range c.chain {
					chain += l.by.certify(t, l.of, l.life)
				}
				var config gateway.Config
				config.CertFile, config.KeyFile = certificatePaths(t.TempDir())
				key, err := x509.MarshalPKCS8PrivateKey(own.key)
				keyPEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
				if err := errors.Join(err, os.WriteFile(config.CertFile, []byte(chain), 0o600), os.WriteFile(config.KeyFile, keyPEM, 0o600)); err != nil {
					t.Fatal(err)
				}
				n := gatewaytest.New(t, 1, 1)
				if !c.unlisted {
					n.Chain.Network.CA = roots
				}
				g := n.Start(0, config)
				for _, wait := range []time.Duration{2 * time.Second, short} {
					time.Sleep(wait)
					n.Certify()
					synctest.Wait()
					if got, taken := reportedExpiry(t).Sub(began), clientTakes(t, config, roots); got != c.want || g.Ready() != taken {
						t.Errorf("after %v it reports a life of %v, want %v; ready is %v, and clients take it: %v", time.Since(began), got, c.want, g.Ready(), taken)
					}
				}
			})
		})
	}
}
