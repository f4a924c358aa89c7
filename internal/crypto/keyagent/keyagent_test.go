package keyagent

import (
	"crypto/ed25519"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/crypto/keyagent/keyagenttest"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/proof"
)

var (
	key     = chaintest.Key("seat")
	public  = proof.PublicKey(key[ed25519.SeedSize:])
	message = []byte("message")
)

// socket is short, as a socket's path must be.
func socket(t *testing.T) string {
	dir, err := os.MkdirTemp("", "agent")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return filepath.Join(dir, "s")
}

func start(t *testing.T, path string, keys ...ed25519.PrivateKey) *keyagenttest.Agent {
	a, err := keyagenttest.Start(path, 0, keys...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(a.Stop)
	return a
}

func wantFailure(t *testing.T, k *Key, words string) {
	t.Helper()
	if got, err := signing.By(k, message); err == nil || !strings.Contains(err.Error(), words) || got != (proof.Signature{}) {
		t.Fatalf("got %x and %v, want no signature and %q", got, err, words)
	}
}

func wantSignature(t *testing.T, k *Key) {
	t.Helper()
	if got, err := signing.By(k, message); err != nil || got != signing.Sign(key, message) {
		t.Fatalf("got %x and %v", got, err)
	}
}

func TestAKeyInAnAgentSignsAsItsFileDoes(t *testing.T) {
	a := start(t, socket(t), chaintest.Key("another"), key)
	wantSignature(t, New(public, a.Path))
	inFile, _ := signing.Secret(key)
	if inAgent, err := signing.Secret(New(public, a.Path)); err != nil || inAgent != inFile {
		t.Errorf("the secrets differ (%v)", err)
	}
	if keys, err := List(a.Path); err != nil || len(keys) != 2 || !slices.Contains(keys, public) {
		t.Errorf("it lists %v and %v", keys, err)
	}
}

func TestWhatAnAgentReturnsIsChecked(t *testing.T) {
	a := start(t, socket(t), key)
	for _, spoil := range []func(*ssh.Signature){
		func(s *ssh.Signature) { s.Blob[40] ^= 1 },
		func(s *ssh.Signature) { s.Blob = s.Blob[:63] },
		func(s *ssh.Signature) { s.Blob = append(s.Blob, 0) },
		func(s *ssh.Signature) { s.Format = ssh.KeyAlgoRSA },
		func(s *ssh.Signature) { s.Blob = ed25519.Sign(key, []byte("an earlier message")) },
		func(s *ssh.Signature) { s.Blob = ed25519.Sign(chaintest.Key("another"), message) },
	} {
		a.Spoil.Store(&spoil)
		wantFailure(t, New(public, a.Path), "wrong signature")
	}
}

func TestAnAgentMayComeLateLackTheKeyOrRestart(t *testing.T) {
	path := socket(t)
	k := New(public, path)
	wantFailure(t, k, path)
	a := start(t, path)
	wantFailure(t, k, "did not sign")
	a.Stop()
	start(t, path, key)
	wantSignature(t, k)
	wantSignature(t, New(public, path, socket(t)))
}

func TestARefusedPeerIsAskedNothing(t *testing.T) {
	a := start(t, socket(t), key)
	k := New(public, a.Path)
	k.CheckPeer = func(net.Conn) error { return errors.New("a stranger") }
	if wantFailure(t, k, "a stranger"); a.Signed.Load() != 0 {
		t.Fatal("it signed")
	}
}
