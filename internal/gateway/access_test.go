package gateway_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

func addToken(t *testing.T, path string, token access.Token) string {
	t.Helper()
	secret, err := access.AddToken(path, token)
	if err != nil {
		t.Fatal(err)
	}
	return secret
}

func openToAll(t *testing.T, path string) {
	t.Helper()
	if err := access.OpenToAll(path); err != nil {
		t.Fatal(err)
	}
}

func withTokens(t *testing.T, test func(t *testing.T, n *gatewaytest.Network, path string)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, gatewaytest.New(t, 1, 1), filepath.Join(t.TempDir(), "tokens.json"))
	})
}

func TestFloodingTokenDoesNotStarveAnother(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		flooder := addToken(t, path, access.Token{Name: "flooder", Rate: 10, Burst: 11})
		shop := addToken(t, path, access.Token{Name: "shop"})
		n.Start(0, gateway.Config{TokensFile: path})
		flood, term, want := openTerminal(t, n, flooder), openTerminal(t, n, shop), outcomes{}
		for tag := range uint64(200) {
			flood.send(spendRequest(tag, n.Spend(tag, "bob")))
			want[tag] = refused
			if tag < 10 { // opening the stream took one
				want[tag] = accepted
			}
		}
		term.send(spendRequest(1, n.Spend("voucher", "bob")))
		wantRefusal(t, flood.after(moment, want)[10], pb.Refusal_REFUSAL_RATE_LIMITED)
		term.after(0, outcomes{1: accepted})

		flood.send(spendRequest(200, n.Spend(200, "bob")))
		flood.after(moment, outcomes{200: accepted})
	})
}

func TestQuotaLimitsSpendsAndSurvivesAReload(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		secret := addToken(t, path, access.Token{Name: "shop", Quota: 1, Streams: 1})
		n.Start(0, gateway.Config{TokensFile: path})
		term := openTerminal(t, n, secret)
		term.send(spendRequest(1, n.Spend(1, "bob")))
		addToken(t, path, access.Token{Name: "another"})
		term.after(3*time.Second, outcomes{1: accepted})
		term.send(spendRequest(2, n.Spend(2, "bob")), lookupRequest(3, proof.Hash{}))
		wantRefusal(t, term.after(moment, outcomes{2: refused, 3: proved})[2], pb.Refusal_REFUSAL_RATE_LIMITED)
		if _, err := dial(t, n, secret); err == nil {
			t.Fatal("opened a second stream, with a limit of one")
		}
	})
}

func TestTokensChangeWhileRunning(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		n.Start(0, gateway.Config{TokensFile: path})
		transport := &http.Transport{DialContext: n.Dial, DisableKeepAlives: true}
		body := spendJSON(n.Spend("voucher", "bob"), `,"return_accepted":true`)
		want := func(when, call, token, body, want string) {
			t.Helper()
			time.Sleep(2 * time.Second)
			synctest.Wait()
			if _, got := post(t, transport, base+call, token, body); !strings.Contains(got, want) || strings.Contains(got, "kst_") {
				t.Fatalf("%s: got %s, want %s and no secret", when, got, want)
			}
		}
		want("on loopback with no file", "Spend", "", body, "keelstone token open")
		openToAll(t, path)
		want("once open", "Spend", "", body, "OUTCOME_ACCEPTED")
		secret := addToken(t, path, access.Token{Name: "shop"})
		want("with no token", "Spend", "", body, "REFUSAL_UNAUTHORIZED")
		want("reading with no token", "Status", "", "{}", `"nodes"`)
		want("with a wrong token", "Status", secret+"x", "{}", "unauthenticated")
		want("with the token", "Spend", secret, body, "OUTCOME_ACCEPTED")

		stored, _ := os.ReadFile(path)
		if strings.Contains(string(stored), secret[4:]) {
			t.Fatal("the file holds the secret")
		}
		os.WriteFile(path, stored[:20], 0o600) //nolint:errcheck // the checks below need no more
		want("with a damaged file", "Spend", secret, body, "REFUSAL_UNAUTHORIZED")
		os.Remove(path)
		want("with the file gone", "Spend", "", body, "REFUSAL_UNAUTHORIZED")
		want("with the file gone, and a token", "Spend", secret, body, "REFUSAL_UNAUTHORIZED")

		term := openTerminal(t, n, secret)
		if err := os.WriteFile(path, stored, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := access.RevokeToken(path, "shop"); err != nil {
			t.Fatal(err)
		}
		want("after revoking", "Spend", secret, body, "unauthenticated")
		term.send(lookupRequest(1, proof.Hash{}))
		wantRefusal(t, term.after(moment, outcomes{1: refused})[1], pb.Refusal_REFUSAL_UNAUTHORIZED)
	})
}

func TestBadTokensAreErrors(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.json")
	addToken(t, path, access.Token{Name: "shop"})
	for _, token := range []access.Token{{Name: "shop"}, {Name: ""}, {Name: "a b"}, {Name: "slow", Rate: -1}, {Name: "poor", Quota: -1}} {
		if _, err := access.AddToken(path, token); err == nil {
			t.Errorf("added %+v", token)
		}
	}
	if err := access.RevokeToken(path, "nobody"); err == nil {
		t.Error("revoked a token that does not exist")
	}
	if tokens, err := access.ListTokens(path); err != nil || len(tokens) != 1 {
		t.Fatalf("listed %v, %v", tokens, err)
	}
	if err := os.WriteFile(path, []byte(`{"version":1,"tokenz":[]}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := gateway.New(gateway.Config{Network: gatewaytest.New(t, 1, 1).Public(), TokensFile: path}, nil); err == nil {
		t.Fatal("started with a misspelt tokens file")
	}
}

// The listeners in these tests are in memory, and only claim these addresses.
const publicAddress = "192.0.2.1"

func TestPublicAddressNeedsTLS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := gatewaytest.New(t, 1, 1).Start(0, gateway.Config{})
		for _, address := range []string{publicAddress, "0.0.0.0", "::"} {
			if err := g.Serve(gatewaytest.NewListener(address)); err == nil || !strings.Contains(err.Error(), "TLS") {
				t.Errorf("serving on %s: %v", address, err)
			}
		}
	})
}

func TestPublicGatewayLimitsEachAddressAndReloadsItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, folder := gatewaytest.New(t, 1, 1), t.TempDir()
		roots := writeCertificate(t, folder)
		var config gateway.Config
		config.CertFile, config.KeyFile = certificatePaths(folder)
		g, listener := n.Start(0, config), gatewaytest.NewListener(publicAddress)
		go g.Serve(listener) //nolint:errcheck // a gateway that does not serve fails the test
		defer listener.Break()
		from := func(address string, roots *x509.CertPool) *http.Transport {
			return &http.Transport{
				TLSClientConfig: &tls.Config{RootCAs: roots},
				DialContext:     func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.Dial(ctx, address) },
			}
		}
		status := func(transport *http.Transport) int {
			code, _ := post(t, transport, "https://127.0.0.1/keelstone.v1.Gateway/Status", "", "{}")
			return code
		}
		flooder := from("2001:db8::1", roots)
		for i := range access.DefaultAnonymous.Burst {
			if code := status(flooder); code != http.StatusOK {
				t.Fatalf("call %d got %d", i, code)
			}
		}
		if a, b := status(flooder), status(from("2001:db8::2", roots)); a != http.StatusTooManyRequests || b != a {
			t.Fatalf("past its burst, an address got %d and its neighbour %d", a, b)
		}
		// Addresses share a limit by a keyed hash, so one other could be unlucky.
		served := 0
		for i := range 3 {
			if status(from(fmt.Sprint("198.51.100.", i), roots)) == http.StatusOK {
				served++
			}
		}
		if served < 2 {
			t.Fatalf("%d of 3 other addresses were served", served)
		}

		renewed := writeCertificate(t, folder)
		time.Sleep(2 * time.Second)
		if code := status(from("198.51.100.9", renewed)); code != http.StatusOK {
			t.Fatalf("with the new certificate: %d", code)
		}
	})
}

func TestRetriesForADeadShardLeaveATokenItsRateAndQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, path := gatewaytest.New(t, 2, 1), filepath.Join(t.TempDir(), "tokens.json")
		till := addToken(t, path, access.Token{Name: "till", Rate: 1, Burst: 4, Quota: 4})
		n.Start(0, gateway.Config{TokensFile: path})
		term, frozen := openTerminal(t, n, till), n.SpendIn(128, 255, "frozen")
		n.Do(func() { n.Shards[1].Down = [3]bool{true, true, true} })
		time.Sleep(10 * time.Second)
		for tag := range uint64(30) {
			term.send(spendRequest(tag, frozen))
			wantRefusal(t, term.after(moment, outcomes{tag: refused})[tag], pb.Refusal_REFUSAL_NO_QUORUM)
		}
		for tag := range uint64(5) {
			term.send(spendRequest(tag, n.SpendIn(0, 127, tag)))
		}
		term.after(moment, outcomes{0: accepted, 1: accepted, 2: accepted, 3: accepted, 4: refused})

		n.Certify()
		term.after(5*time.Second, outcomes{0: certified, 1: certified, 2: certified, 3: certified})

		// A flood of them is still bounded.
		limited := false
		for tag := uint64(0); tag < 1000 && !limited; tag++ {
			term.send(lookupRequest(tag, frozen.StateID()), lookupRequest(tag+1000, frozen.StateID()), lookupRequest(tag+2000, frozen.StateID()))
			for _, a := range term.after(60*time.Millisecond, outcomes{tag: refused, tag + 1000: refused, tag + 2000: refused}) {
				limited = limited || a.Failure.Refusal == pb.Refusal_REFUSAL_RATE_LIMITED
			}
		}
		if !limited {
			t.Fatal("fifty times the rate was never limited")
		}
	})
}
