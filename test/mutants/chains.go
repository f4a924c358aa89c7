package main

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	crand "crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"maps"
	"math/big"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/mutants/verdict"
)

// draft is a certificate before it is signed.
type draft struct {
	x509.Certificate
	key crypto.Signer
}

// chain is a gateway's announcement before it is signed.
type chain struct {
	host             string
	root, middle     draft
	leaf             draft
	withMiddle       bool
	omitMiddle       bool
	leafIsRoot       bool
	extra            [][]byte // more fields after the certificates
	changeLeafBinary func([]byte) []byte
}

var (
	p256Keys = [3]crypto.Signer{newECDSA(elliptic.P256()), newECDSA(elliptic.P256()), newECDSA(elliptic.P256())}
	rsaKey   = must(rsa.GenerateKey(crand.Reader, 2048))
	edKey    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

func newECDSA(curve elliptic.Curve) crypto.Signer {
	return must(ecdsa.GenerateKey(curve, crand.Reader))
}

func newChain() *chain {
	c := &chain{host: "gw.keelstone.test", changeLeafBinary: slices.Clone[[]byte]}
	for i, d := range []*draft{&c.root, &c.middle, &c.leaf} {
		d.key, d.SerialNumber = p256Keys[i], big.NewInt(int64(i+1))
		d.Subject = pkix.Name{CommonName: []string{"root", "middle", "leaf"}[i]}
		d.NotBefore, d.NotAfter = verdict.Now.Add(-time.Hour), verdict.Now.Add(time.Hour)
		d.BasicConstraintsValid, d.IsCA = true, d != &c.leaf
	}
	c.leaf.DNSNames, c.leaf.IPAddresses = []string{c.host}, []net.IP{{192, 0, 2, 1}, net.ParseIP("2001:db8::1")}
	return c
}

// mutant reports false if the changes make a certificate that Go will not write.
func (c *chain) mutant(network proof.Hash, name string) (_ mutant, ok bool) {
	ok = true
	issue := func(d, by *draft) []byte {
		der, err := x509.CreateCertificate(crand.Reader, &d.Certificate, &by.Certificate, d.key.Public(), by.key)
		ok = ok && err == nil
		return der
	}
	issuer, root := &c.root, issue(&c.root, &c.root)
	var middle [][]byte
	if c.withMiddle {
		issuer, middle = &c.middle, [][]byte{issue(&c.middle, &c.root)}
	}
	if c.omitMiddle {
		middle = nil
	}
	leaf := issue(&c.leaf, issuer)
	if !ok {
		return mutant{}, false
	}
	if c.leafIsRoot {
		root = leaf
	}
	a := datagram.Announcement{Key: [32]byte{9}, Time: verdict.Now.UnixMilli(), Chain: slices.Concat([][]byte{c.changeLeafBinary(leaf)}, middle, c.extra)}
	if _, isEd := c.leaf.key.(ed25519.PrivateKey); isEd {
		a.Signature = ed25519.Sign(edKey, a.Message(network))
	} else {
		digest := sha256.Sum256(a.Message(network))
		a.Signature = must(c.leaf.key.Sign(crand.Reader, digest[:], crypto.SHA256))
	}
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root})
	return mutant{Name: name, Kind: verdict.Announcement, Input: a.Encode(), CA: string(ca), Host: c.host}, true
}

func chainMutants(network proof.Hash, rng *rand.Rand, count int) (all []mutant) {
	changes := chainChanges()
	names := slices.Sorted(maps.Keys(changes))
	add := func(chosen ...string) {
		c := newChain()
		for _, name := range chosen {
			changes[name](c)
		}
		if m, ok := c.mutant(network, strings.Join(chosen, "; ")); ok {
			all = append(all, m)
		}
	}
	for _, name := range names {
		add(name)
	}
	for range count {
		chosen := make([]string, 2+rng.IntN(3))
		for i := range chosen {
			chosen[i] = names[rng.IntN(len(names))]
		}
		add(chosen...)
	}
	return all
}
