// Package accesstest makes callers for tests.
package accesstest

import (
	"log/slog"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/proof"
)

// Caller returns the caller that has a token with these limits.
func Caller(t testing.TB, token access.Token) *access.Caller { return StreamToken(t, token).Caller }

// StreamToken returns a token with these limits, as a stream keeps it.
func StreamToken(t testing.TB, token access.Token) *access.StreamToken {
	path := filepath.Join(t.TempDir(), "tokens.json")
	token.Name = "caller"
	secret, addErr := access.AddToken(path, token)
	gate, err := access.New(path, proof.Hash{}, 10*time.Second, 0, slog.Default())
	if addErr != nil || err != nil {
		t.Fatal(addErr, err)
	}
	from, _ := gate.Identify(secret, netip.Addr{})
	return gate.Keep(secret, netip.Addr{}, from)
}
