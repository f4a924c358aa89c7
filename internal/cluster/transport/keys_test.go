package transport

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"math/big"
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// anyone signs for the identity point, which takes no secret.
type anyone struct{}

func (anyone) Public() crypto.PublicKey { return ed25519.PublicKey(new(proof.PublicKey{1})[:]) }

func (anyone) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return new(proof.Signature{1})[:], nil
}

// TLS itself lets a client through that names no protocol, and so no network or version.
func TestACallerMustNameTheNetworksProtocol(t *testing.T) {
	c := newCluster(t)
	c.start(leader)
	caller := c.open(c.config(certifier))
	for _, named := range []bool{true, false} {
		config := caller.tlsConfig(nil)
		config.VerifyConnection = nil
		if !named {
			config.NextProtos = nil
		}
		link, err := tls.Dial("tcp", c.node(leader).Address, config)
		if err != nil {
			t.Fatal(err)
		}
		_, _ = link.Write([]byte{byte(wire.Control)}) // the read shows any failure
		_, err = link.Read(make([]byte, 1))
		link.Close()
		if accepted := err == nil; accepted != named {
			t.Errorf("protocol named: %v; the answer was %v", named, err)
		}
	}
}

// A network that once seated such a key has it in its roster until it is replaced.
func TestAKeyThatAnyoneCanSignForOpensNoConnection(t *testing.T) {
	c := newCluster(t)
	c.Roster.Rekey(certifier, anyone{}.Public().(ed25519.PublicKey))
	c.start(leader)

	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, anyone{}.Public(), anyone{})
	if err != nil {
		t.Fatal(err)
	}
	stranger := c.open(c.config(certifier))
	stranger.cert = tls.Certificate{Certificate: [][]byte{der}, PrivateKey: anyone{}}
	if reply, err := stranger.Exchange(t.Context(), c.node(leader), []byte("hi")); err == nil {
		t.Fatalf("a stranger in a certifier's name got %q", reply)
	}
}
