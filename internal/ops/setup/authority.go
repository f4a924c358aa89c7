package setup

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"io"
	"net"
	"path/filepath"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/joining"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
)

const (
	// AuthorityKeyFile, in the operator's folder, signs gateways' certificates.
	AuthorityKeyFile = "ca.key"
	// authorityName starts the name of every authority that is made here.
	authorityName = "Keelstone gateways "
	authorityLife = 20 * 365 * 24 * time.Hour
	// gatewayLife is the most that Apple's systems accept.
	gatewayLife = 825 * 24 * time.Hour
)

// authority issues the certificates that gateways show to clients. It uses
// P-256, because browsers do not take Ed25519 certificates.
type authority struct {
	cert *x509.Certificate
	key  crypto.PrivateKey
}

// NewAuthority stores a new authority's key in dir, and returns its certificate as PEM.
func NewAuthority(dir string) (string, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: authorityName + rand.Text()[:8]},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", err
	}
	cert, err := authority{template, key}.issue(template, &key.PublicKey, authorityLife)
	if err != nil {
		return "", err
	}
	return string(cert), config.WriteKey(filepath.Join(dir, AuthorityKeyFile), key)
}

// IssueCertificate writes a certificate for names, and its key, into a
// gateway's folder. operator is the folder that holds the authority's key.
func IssueCertificate(operator *config.Folder, gatewayDir string, names []string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	cert, err := certify(operator, &key.PublicKey, names)
	if err != nil {
		return err
	}
	return WriteCertificate(gatewayDir, cert, key)
}

// CertifyMachine returns a certificate for the TLS key that a machine has made itself.
func CertifyMachine(operator *config.Folder, point []byte, names []string) ([]byte, error) {
	key, err := joining.ParseTLSKey(point)
	if err != nil {
		return nil, err
	}
	return certify(operator, key, names)
}

func certify(operator *config.Folder, key *ecdsa.PublicKey, names []string) ([]byte, error) {
	authorityKey, err := sudo.ReadFile(operator.Path(AuthorityKeyFile))
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair([]byte(operator.Network.CA), authorityKey)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: names[0]},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, name := range names {
		if ip := net.ParseIP(name); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	return authority{pair.Leaf, pair.PrivateKey}.issue(template, key, gatewayLife)
}

// WriteCertificate puts a certificate and its key into a gateway's folder.
func WriteCertificate(gatewayDir string, cert []byte, key *ecdsa.PrivateKey) error {
	// Neither is of use without the other, so the key is replaced only once the certificate is written, and just before it.
	return disk.ReplacePath(filepath.Join(gatewayDir, config.TLSCertFile), 0o644, func(w io.Writer) error {
		if _, err := w.Write(cert); err != nil {
			return err
		}
		return config.ReplaceKey(filepath.Join(gatewayDir, config.TLSKeyFile), key)
	})
}

// Certifies reports whether some PEM is a certificate for a key.
func Certifies(cert []byte, key *ecdsa.PublicKey) bool {
	parsed := parseCertificate(cert)
	return parsed != nil && key.Equal(parsed.PublicKey)
}

// FromElsewhere reports whether some PEM is a certificate from an authority that was not made here.
func FromElsewhere(cert []byte) bool {
	parsed := parseCertificate(cert)
	return parsed != nil && !strings.HasPrefix(parsed.Issuer.CommonName, authorityName)
}

// NamesCertified returns the names in a certificate, if the operator's present authority issued that for a machine's key.
func NamesCertified(operator *config.Folder, cert, point []byte) []string {
	parsed, root := parseCertificate(cert), parseCertificate([]byte(operator.Network.CA))
	key, err := joining.ParseTLSKey(point)
	if err != nil || root == nil || !Certifies(cert, key) || parsed.CheckSignatureFrom(root) != nil {
		return nil
	}
	return namesIn(parsed)
}

// CertifiedNames returns the names in a gateway folder's certificate, or none if
// it has no certificate that can be read.
func CertifiedNames(gatewayDir string) []string {
	cert := readCertificate(gatewayDir)
	if cert == nil {
		return nil
	}
	return namesIn(cert)
}

func namesIn(cert *x509.Certificate) []string {
	names := cert.DNSNames
	for _, ip := range cert.IPAddresses {
		names = append(names, ip.String())
	}
	return names
}

// NeedsCertificate reports whether a gateway's folder has no certificate, or one from
// an authority that ca has replaced. One that came from elsewhere is its owner's to renew.
func NeedsCertificate(gatewayDir, ca string) bool {
	cert, root := readCertificate(gatewayDir), parseCertificate([]byte(ca))
	if cert == nil {
		return true
	}
	return strings.HasPrefix(cert.Issuer.CommonName, authorityName) && root != nil && cert.CheckSignatureFrom(root) != nil
}

// ReplaceAuthority returns the PEM roots with ca in place of those that were made
// here. Roots that hold none of those are returned as they are.
func ReplaceAuthority(roots, ca string) string {
	var others []byte
	found := false
	for block, rest := pem.Decode([]byte(roots)); block != nil; block, rest = pem.Decode(rest) {
		cert, err := x509.ParseCertificate(block.Bytes)
		if err == nil && strings.HasPrefix(cert.Subject.CommonName, authorityName) {
			found = true
		} else {
			others = append(others, pem.EncodeToMemory(block)...)
		}
	}
	if !found {
		return roots
	}
	return ca + string(others)
}

func readCertificate(gatewayDir string) *x509.Certificate {
	data, _ := sudo.ReadFile(filepath.Join(gatewayDir, config.TLSCertFile)) // no file gives no certificate
	return parseCertificate(data)
}

// parseCertificate returns the first certificate in some PEM, or nil.
func parseCertificate(data []byte) *x509.Certificate {
	block, _ := pem.Decode(data)
	if block == nil {
		return nil
	}
	cert, _ := x509.ParseCertificate(block.Bytes) // nil if it is malformed
	return cert
}

// issue certifies a key.
func (a authority) issue(template *x509.Certificate, key *ecdsa.PublicKey, life time.Duration) ([]byte, error) {
	template.NotBefore = time.Now().Add(-24 * time.Hour) // for clients whose clocks are slow
	template.NotAfter = template.NotBefore.Add(life)
	der, err := x509.CreateCertificate(rand.Reader, template, a.cert, key, a.key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), err
}
