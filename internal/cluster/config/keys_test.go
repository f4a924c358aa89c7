package config

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAKeyInOpenSSLsFormsIsTakenOrNamed(t *testing.T) {
	p256, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	p384, _ := ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	sec1, _ := x509.MarshalECPrivateKey(p256)
	pkcs8, _ := x509.MarshalPKCS8PrivateKey(p256)
	other, _ := x509.MarshalPKCS8PrivateKey(p384)
	block := func(kind string, der []byte) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
	}
	locked := pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Headers: map[string]string{"Proc-Type": "4,ENCRYPTED"}})
	for text, refusal := range map[string]string{
		block("EC PARAMETERS", nil) + block("EC PRIVATE KEY", sec1):                  "",
		"Bag Attributes\n" + block("CERTIFICATE", nil) + block("PRIVATE KEY", pkcs8): "",
		block("ENCRYPTED PRIVATE KEY", nil):                                          "passphrase",
		string(locked):                                                               "passphrase",
		block("PUBLIC KEY", nil):                                                     "only PUBLIC KEY",
		block("OPENSSH PRIVATE KEY", nil):                                            "only OPENSSH PRIVATE KEY",
		block("PRIVATE KEY", pkcs8[:40]):                                             "damaged",
		block("PRIVATE KEY", pkcs8) + block("PRIVATE KEY", other):                    "more than one",
		block("PRIVATE KEY", other):                                                  "another kind",
		string(pkcs8):                                                                "-inform DER",
	} {
		path := filepath.Join(t.TempDir(), "key")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		key, err := ReadOwnerKey(path)
		if refusal == "" && (err != nil || !p256.Equal(key)) || refusal != "" && (err == nil || !strings.Contains(err.Error(), refusal)) {
			t.Errorf("%.40q: got %v, want %q", text, err, refusal)
		}
	}
}
