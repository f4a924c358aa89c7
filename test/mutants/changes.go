package main

import (
	"crypto/elliptic"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"net/url"
	"time"

	"keelstone.example/keelstone/test/mutants/verdict"
)

// chainChanges names everything that may be done to a chain.
func chainChanges() map[string]func(*chain) {
	changes := map[string]func(*chain){
		"no change":                    func(*chain) {},
		"an intermediate":              func(c *chain) { c.withMiddle = true },
		"an intermediate is left out":  func(c *chain) { c.withMiddle, c.omitMiddle = true, true },
		"the leaf is itself the ca":    func(c *chain) { c.leafIsRoot = true },
		"junk after the certificates":  func(c *chain) { c.extra = [][]byte{[]byte("junk")} },
		"an empty field at the end":    func(c *chain) { c.extra = [][]byte{{}} },
		"a byte after the leaf":        func(c *chain) { c.changeLeafBinary = func(der []byte) []byte { return append(der, 0) } },
		"the leaf is cut short":        func(c *chain) { c.changeLeafBinary = func(der []byte) []byte { return der[:len(der)-1] } },
		"the leaf's signature is bad":  func(c *chain) { c.changeLeafBinary = func(der []byte) []byte { der[len(der)-1]++; return der } },
		"the leaf is in PEM":           func(c *chain) { c.changeLeafBinary = toPEM },
		"the host is only its subject": func(c *chain) { c.leaf.Subject.CommonName, c.leaf.DNSNames = c.host, nil },
	}
	for _, host := range []string{"GW.keelstone.test", "gw.keelstone.test.", "a.gw.keelstone.test", "keelstone.test", "g_w.keelstone.test", "192.0.2.1", "192.0.2.2", "2001:db8::1", "::ffff:192.0.2.1"} {
		changes["the host is "+host] = func(c *chain) { c.host = host }
	}
	for _, name := range []string{"*.keelstone.test", "g*.keelstone.test", "*w.keelstone.test", "gw.*.test", "*.*.test", "*.test", "*", "GW.Keelstone.test", "gw.keelstone.test.", ".keelstone.test", "192.0.2.1", "other.example"} {
		changes["the leaf is for "+name] = func(c *chain) { c.leaf.DNSNames = []string{name} }
		changes["the leaf is also for "+name] = func(c *chain) { c.leaf.DNSNames = append(c.leaf.DNSNames, name) }
	}
	for name, change := range draftChanges() {
		changes["the ca "+name] = func(c *chain) { change(&c.root) }
		changes["the intermediate "+name] = func(c *chain) { c.withMiddle = true; change(&c.middle) }
		changes["the leaf "+name] = func(c *chain) { change(&c.leaf) }
	}
	return changes
}

func toPEM(der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}) }

// draftChanges names what may be done to any one certificate.
func draftChanges() map[string]func(*draft) {
	p384, p224 := newECDSA(elliptic.P384()), newECDSA(elliptic.P224())
	changes := map[string]func(*draft){
		"has expired":                       func(d *draft) { d.NotAfter = verdict.Now.Add(-time.Second) },
		"expires now":                       func(d *draft) { d.NotAfter = verdict.Now },
		"never expires":                     func(d *draft) { d.NotAfter = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC) },
		"is not yet valid":                  func(d *draft) { d.NotBefore = verdict.Now.Add(time.Second) },
		"is a ca":                           func(d *draft) { d.IsCA = true },
		"is no ca":                          func(d *draft) { d.IsCA = false },
		"has no basic constraints":          func(d *draft) { d.BasicConstraintsValid = false },
		"allows no intermediate":            func(d *draft) { d.MaxPathLenZero = true },
		"allows one intermediate":           func(d *draft) { d.MaxPathLen = 1 },
		"may sign certificates":             func(d *draft) { d.KeyUsage = x509.KeyUsageCertSign },
		"may only sign messages":            func(d *draft) { d.KeyUsage = x509.KeyUsageDigitalSignature },
		"is for servers":                    func(d *draft) { d.ExtKeyUsage = append(d.ExtKeyUsage, x509.ExtKeyUsageServerAuth) },
		"is for clients":                    func(d *draft) { d.ExtKeyUsage = append(d.ExtKeyUsage, x509.ExtKeyUsageClientAuth) },
		"is for any use":                    func(d *draft) { d.ExtKeyUsage = append(d.ExtKeyUsage, x509.ExtKeyUsageAny) },
		"is for an unknown use":             func(d *draft) { d.UnknownExtKeyUsage = []asn1.ObjectIdentifier{{1, 2, 3}} },
		"has an RSA key":                    func(d *draft) { d.key = rsaKey },
		"has an Ed25519 key":                func(d *draft) { d.key = edKey },
		"has a P-384 key":                   func(d *draft) { d.key = p384 },
		"has a P-224 key":                   func(d *draft) { d.key = p224 },
		"is signed with SHA-1":              func(d *draft) { d.SignatureAlgorithm = x509.ECDSAWithSHA1 },
		"is signed with SHA-512":            func(d *draft) { d.SignatureAlgorithm = x509.ECDSAWithSHA512 },
		"is signed with RSA-PSS":            func(d *draft) { d.SignatureAlgorithm = x509.SHA256WithRSAPSS },
		"has serial number 0":               func(d *draft) { d.SerialNumber = new(big.Int) },
		"has a key ID":                      func(d *draft) { d.SubjectKeyId = []byte{1} },
		"names another issuer's key":        func(d *draft) { d.AuthorityKeyId = []byte{2} },
		"has no subject":                    func(d *draft) { d.Subject = pkix.Name{} },
		"has a name of its own":             func(d *draft) { d.DNSNames = append(d.DNSNames, "ca.example") },
		"has an email address":              func(d *draft) { d.EmailAddresses = []string{"a@other.example"} },
		"has a URI":                         func(d *draft) { d.URIs = []*url.URL{{Scheme: "https", Host: "other.example"}} },
		"permits some email":                func(d *draft) { d.PermittedEmailAddresses = []string{"keelstone.test"} },
		"excludes some URIs":                func(d *draft) { d.ExcludedURIDomains = []string{"other.example"} },
		"has critical constraints":          func(d *draft) { d.PermittedDNSDomainsCritical = true },
		"has a policy":                      func(d *draft) { d.Policies = []x509.OID{must(x509.ParseOID("1.2.3"))} },
		"has an unknown extension":          extension(false, []byte{5, 0}, 1, 2, 3),
		"has an unknown critical extension": extension(true, []byte{5, 0}, 1, 2, 3),
		"has a critical key ID":             extension(true, []byte{4, 1, 1}, 2, 5, 29, 14),
		"requires a policy":                 extension(true, []byte{0x30, 3, 0x80, 1, 0}, 2, 5, 29, 36),
		"inhibits any policy":               extension(true, []byte{2, 1, 0}, 2, 5, 29, 54),
		"has a malformed usage":             extension(false, []byte{5, 0}, 2, 5, 29, 37),
		"has an empty list of usages":       extension(false, []byte{0x30, 0}, 2, 5, 29, 37),
		"permits one directory":             extension(true, []byte{0x30, 8, 0xa0, 6, 0x30, 4, 0xa4, 2, 0x30, 0}, 2, 5, 29, 30),
	}
	for _, name := range []string{"keelstone.test", ".keelstone.test", "KEELSTONE.test", "gw.keelstone.test", ".gw.keelstone.test", "stone.test", "other.example", ""} {
		changes[fmt.Sprintf("permits %q", name)] = func(d *draft) { d.PermittedDNSDomains = append(d.PermittedDNSDomains, name) }
		changes[fmt.Sprintf("excludes %q", name)] = func(d *draft) { d.ExcludedDNSDomains = append(d.ExcludedDNSDomains, name) }
	}
	for _, texts := range [][]string{{"192.0.2.0/24"}, {"192.0.2.128/25"}, {"2001:db8::/32"}, {"192.0.2.0/31", "2001:db8::/32"}, {"0.0.0.0/0", "::/0"}} {
		var ranges []*net.IPNet
		for _, text := range texts {
			_, addresses, err := net.ParseCIDR(text)
			check(err)
			ranges = append(ranges, addresses)
		}
		changes[fmt.Sprint("permits ", texts)] = func(d *draft) { d.PermittedIPRanges = append(d.PermittedIPRanges, ranges...) }
		changes[fmt.Sprint("excludes ", texts)] = func(d *draft) { d.ExcludedIPRanges = append(d.ExcludedIPRanges, ranges...) }
	}
	return changes
}

func extension(critical bool, value []byte, id ...int) func(*draft) {
	return func(d *draft) {
		d.ExtraExtensions = append(d.ExtraExtensions, pkix.Extension{Id: id, Critical: critical, Value: value})
	}
}
