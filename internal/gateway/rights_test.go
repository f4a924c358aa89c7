package gateway_test

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	rpc "keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// bearer sends each request with a token, unless that is empty.
type bearer struct {
	*http.Transport
	token string
}

func (b bearer) Do(r *http.Request) (*http.Response, error) {
	if b.token != "" {
		r.Header.Set("Authorization", "Bearer "+b.token)
	}
	return b.RoundTrip(r)
}

// overHTTP2 returns a transport that has one connection at a time.
func overHTTP2(dial func(context.Context, string, string) (net.Conn, error)) *http.Transport {
	transport := &http.Transport{DialContext: dial, Protocols: new(http.Protocols), MaxConnsPerHost: 1}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return transport
}

func rpcClient(transport *http.Transport, token string) rpc.GatewayClient {
	return rpc.NewGatewayClient(bearer{transport, token}, "http://127.0.0.1:7400")
}

// audit reads an audit of round 1 to its end.
func audit(ctx context.Context, n *gatewaytest.Network, token string) (pages int, err error) {
	stream, err := rpcClient(overHTTP2(n.Dial), token).Audit(ctx, &pb.AuditRequest{To: 1})
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	for stream.Receive() {
		pages++
	}
	return pages, stream.Err()
}

func TestAuditIsARightThatATokenIsGiven(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		shop := addToken(t, path, access.Token{Name: "shop"})
		auditor := addToken(t, path, access.Token{Name: "auditor", Audit: true})
		n.Start(0, gateway.Config{TokensFile: path})
		for who, token := range map[string]string{"no token": "", "a shop's token": shop} {
			pages, err := audit(t.Context(), n, token)
			if pages > 0 || connect.CodeOf(err) != connect.CodePermissionDenied || !strings.Contains(err.Error(), "token add --audit") {
				t.Errorf("with %s: %d pages, and %v", who, pages, err)
			}
		}
		if pages, err := audit(t.Context(), n, auditor); pages == 0 || err != nil {
			t.Errorf("the auditor got %d pages, and %v", pages, err)
		}
	})
}

func TestNobodyHoldsEveryAuditSlot(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		greedy := addToken(t, path, access.Token{Name: "greedy", Audit: true})
		honest := addToken(t, path, access.Token{Name: "honest", Audit: true})
		n.Start(0, gateway.Config{TokensFile: path})
		lose[wire.AuditRequest](n) // so that these hold whatever they get
		for range 8 {
			go audit(t.Context(), n, greedy) //nolint:errcheck // most are refused
			go audit(t.Context(), n, "")     //nolint:errcheck // all are refused
		}
		synctest.Wait()
		heal(n)
		if pages, err := audit(t.Context(), n, honest); pages == 0 || err != nil {
			t.Errorf("the second auditor got %d pages, and %v", pages, err)
		}
	})
}

func TestRevokingATokenEndsItsAudit(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		auditor := addToken(t, path, access.Token{Name: "auditor", Audit: true})
		n.Start(0, gateway.Config{TokensFile: path})
		lose[wire.AuditRequest](n) // until the gateway asks another replica
		time.AfterFunc(time.Second, func() {
			heal(n)
			if err := access.RevokeToken(path, "auditor"); err != nil {
				t.Error(err)
			}
		})
		if pages, err := audit(t.Context(), n, auditor); pages > 0 || connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("got %d pages, and %v", pages, err)
		}
	})
}

func TestLookupsDoNotListTheTree(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		shop := addToken(t, path, access.Token{Name: "shop"})
		auditor := addToken(t, path, access.Token{Name: "auditor", Audit: true})
		n.Start(0, gateway.Config{TokensFile: path})
		term := openTerminal(t, n, shop)
		// A made-up ID has only the bucket and the tag of a real one, which any proof gives away.
		var spent, madeUp []proof.Hash
		for i := range uint64(60) {
			spend := n.Spend(i, "bob")
			term.send(spendRequest(i, spend))
			id := spend.StateID()
			spent, madeUp = append(spent, id), append(madeUp, proof.Hash{0: id[0], 30: id[30], 31: id[31]})
		}
		time.Sleep(time.Second)
		n.Certify()
		time.Sleep(time.Second)

		proofs := func(token string, ids []proof.Hash) (count int) {
			refusal := pb.Refusal_REFUSAL_RATE_LIMITED
			if token == "" {
				refusal = pb.Refusal_REFUSAL_UNAUTHORIZED
			}
			c := rpcClient(overHTTP2(n.Dial), token)
			for _, id := range ids {
				a, err := c.Lookup(t.Context(), &pb.LookupRequest{StateId: id.String()})
				if err != nil {
					t.Fatal(err)
				}
				if a.Proof != nil {
					count++
				} else if a.Failure.GetRefusal() != refusal {
					t.Fatalf("got %v", a)
				}
			}
			return count
		}
		if got := proofs("", madeUp); got != 0 {
			t.Errorf("with no token, made-up IDs showed %d of 60 leaves", got)
		}
		if got := proofs(shop, madeUp); got == 0 || got > 10 {
			t.Errorf("with a shop's token, made-up IDs showed %d of 60 leaves", got)
		}
		for who, token := range map[string]string{"no token": "", "a shop's token": shop} {
			if got := proofs(token, spent); got != 60 {
				t.Errorf("with %s, %d of 60 spent states were proved", who, got)
			}
			if proofs(token, []proof.Hash{{0: 1, 30: 2, 31: 3}}) != 1 {
				t.Errorf("with %s, an unspent state that has no neighbour was not proved", who)
			}
		}
		time.Sleep(6 * time.Second)
		if one := madeUp[59]; proofs(shop, []proof.Hash{one, one, one, one, one}) != 5 {
			t.Error("a shop cannot poll a state that has a neighbour")
		}
		if got := proofs(auditor, madeUp); got != 60 {
			t.Errorf("the auditor got %d of 60 proofs", got)
		}
	})
}

// wantClosed requires that a caller on loopback with no token cannot spend or audit, and has a rate.
func wantClosed(t *testing.T, n *gatewaytest.Network) {
	t.Helper()
	transport := &http.Transport{DialContext: n.Dial}
	_, answer := post(t, transport, base+"Spend", "", spendJSON(n.Spend("voucher", "bob"), `,"return_accepted":true`))
	if !strings.Contains(answer, "REFUSAL_UNAUTHORIZED") || !strings.Contains(answer, "keelstone token open") {
		t.Errorf("a spend got %s", answer)
	}
	if pages, err := audit(t.Context(), n, ""); pages > 0 || connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("an audit got %d pages, and %v", pages, err)
	}
	status := 0
	for range access.DefaultAnonymous.Burst + 1 {
		status, _ = post(t, transport, base+"Status", "", "{}")
	}
	if status != http.StatusTooManyRequests {
		t.Errorf("past the burst of an address, a call got %d", status)
	}
}

func TestAGatewayThatStartsWithoutItsTokensFileIsClosed(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		n.Start(0, gateway.Config{TokensFile: path})
		wantClosed(t, n)
	})
}

func TestAnOpenGatewayClosesWhileItsTokensFileIsLost(t *testing.T) {
	for name, spoil := range map[string]func(path string) error{
		"removed":    os.Remove,
		"emptied":    func(path string) error { return os.Truncate(path, 0) },
		"cut short":  func(path string) error { return os.Truncate(path, 30) },
		"unreadable": func(path string) error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o700)) },
	} {
		t.Run(name, func(t *testing.T) {
			withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
				openToAll(t, path)
				n.Start(0, gateway.Config{TokensFile: path})
				term := openTerminal(t, n, "")
				if err := spoil(path); err != nil {
					t.Fatal(err)
				}
				time.Sleep(2 * time.Second)
				wantClosed(t, n)
				term.send(spendRequest(1, n.Spend(1, "bob")))
				term.after(moment, outcomes{1: refused})

				os.Remove(path)
				openToAll(t, path)
				time.Sleep(2 * time.Second)
				term.send(spendRequest(2, n.Spend(2, "bob")))
				term.after(moment, outcomes{2: accepted})
			})
		})
	}
}

func TestNoGatewayIsOpenOffLoopback(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		openToAll(t, path)
		config, roots := secured(t)
		config.TokensFile = path
		listener := gatewaytest.NewListener(publicAddress)
		go n.Start(0, config).Serve(listener) //nolint:errcheck // a gateway that does not serve fails the test
		defer listener.Break()
		transport := &http.Transport{
			TLSClientConfig: &tls.Config{RootCAs: roots},
			DialContext:     func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.Dial(ctx, "127.0.0.1") },
		}
		_, answer := post(t, transport, "https://127.0.0.1/keelstone.v1.Gateway/Spend", "", spendJSON(n.Spend("voucher", "bob"), `,"return_accepted":true`))
		if !strings.Contains(answer, "REFUSAL_UNAUTHORIZED") {
			t.Errorf("a spend got %s", answer)
		}
	})
}

// Both earlier releases wrote this.
const tokensVersion1 = `{
  "version": 1,
  "anonymous": {"rate": 50, "burst": 200, "streams": 16, "total_rate": 5000, "quota": 0},
  "tokens": [{"name": "shop", "sha256": "%x", "rate": 20, "burst": 41, "quota": 172801, "streams": 16}]
}`

func TestATokensFileOfVersion1KeepsItsTokens(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		const secret = "kst_OLD"
		if err := os.WriteFile(path, fmt.Appendf(nil, tokensVersion1, sha256.Sum256([]byte(secret))), 0o600); err != nil {
			t.Fatal(err)
		}
		n.Start(0, gateway.Config{TokensFile: path})
		term := openTerminal(t, n, secret)
		for tag := range uint64(2) { // the second time, the file has been rewritten
			term.send(spendRequest(tag, n.Spend(tag, "bob")))
			term.after(moment, outcomes{tag: accepted})
			if _, err := audit(t.Context(), n, secret); connect.CodeOf(err) != connect.CodePermissionDenied {
				t.Errorf("an audit got %v", err)
			}
			addToken(t, path, access.Token{Name: fmt.Sprint("new", tag)})
			time.Sleep(2 * time.Second)
		}
	})
}
