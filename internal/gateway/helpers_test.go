package gateway_test

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"google.golang.org/protobuf/proto"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

const (
	base        = "http://127.0.0.1:7400/keelstone.v1.Gateway/"
	exchangeURL = "ws://127.0.0.1:7400/keelstone.v1.Gateway/Exchange"

	accepted  = pb.Outcome_OUTCOME_ACCEPTED
	certified = pb.Outcome_OUTCOME_CERTIFIED
	conflict  = pb.Outcome_OUTCOME_CONFLICT
	expired   = pb.Outcome_OUTCOME_EXPIRED
	refused   = pb.Outcome_OUTCOME_REFUSED
	unknown   = pb.Outcome_OUTCOME_UNKNOWN
	proved    = pb.Outcome_OUTCOME_PROOF
)

// scenario runs a test on a simulated clock, with two shards and one gateway.
func scenario(t *testing.T, test func(*testing.T, *gatewaytest.Network, *terminal)) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 2, 1)
		n.Start(0, gateway.Config{})
		test(t, n, openTerminal(t, n, ""))
	})
}

// terminal is a stream with no retries, which reads with the standard protobuf decoder.
type terminal struct {
	t       *testing.T
	conn    *websocket.Conn
	answers chan *pb.StreamAnswer // closed when the connection is
}

func dial(t *testing.T, n *gatewaytest.Network, token string) (*websocket.Conn, error) {
	dialer := websocket.Dialer{NetDialContext: n.Dial, Subprotocols: []string{pb.Subprotocol}}
	if token != "" {
		dialer.Subprotocols = append(dialer.Subprotocols, pb.TokenSubprotocol+token)
	}
	conn, response, err := dialer.Dial(exchangeURL, nil)
	if response != nil {
		response.Body.Close()
	}
	if err == nil {
		t.Cleanup(func() { conn.Close() })
	}
	return conn, err
}

func openTerminal(t *testing.T, n *gatewaytest.Network, token string) *terminal {
	t.Helper()
	conn, err := dial(t, n, token)
	if err != nil {
		t.Fatal(err)
	}
	term := &terminal{t, conn, make(chan *pb.StreamAnswer, 1<<16)}
	go func() {
		defer close(term.answers)
		for {
			var response pb.ExchangeResponse
			if _, message, err := conn.ReadMessage(); err != nil || proto.Unmarshal(message, &response) != nil {
				return
			}
			for _, a := range response.Answers {
				term.answers <- a
			}
		}
	}()
	return term
}

func spendRequest(tag uint64, s proof.Spend) *pb.StreamRequest {
	return &pb.StreamRequest{Tag: tag, Spend: s[:]}
}

func lookupRequest(tag uint64, id proof.Hash) *pb.StreamRequest {
	return &pb.StreamRequest{Tag: tag, StateId: id[:]}
}

func encode(requests ...*pb.StreamRequest) []byte {
	message, _ := proto.Marshal(&pb.ExchangeRequest{Requests: requests})
	return message
}

func (term *terminal) send(requests ...*pb.StreamRequest) {
	term.t.Helper()
	if err := term.conn.WriteMessage(websocket.BinaryMessage, encode(requests...)); err != nil {
		term.t.Fatal(err)
	}
}

// after lets simulated time pass, and checks that exactly these outcomes arrived, by tag.
func (term *terminal) after(wait time.Duration, want outcomes) map[uint64]*pb.StreamAnswer {
	term.t.Helper()
	time.Sleep(wait)
	synctest.Wait()
	got := map[uint64]*pb.StreamAnswer{}
	for len(term.answers) > 0 {
		a := <-term.answers
		if got[a.Tag] != nil || a.Outcome != want[a.Tag] {
			term.t.Fatalf("tag %d: got %v (%v), want only %v", a.Tag, a.Outcome, a.Failure, want[a.Tag])
		}
		got[a.Tag] = a
	}
	for tag, outcome := range want {
		if got[tag] == nil {
			term.t.Fatalf("tag %d: got nothing, want %v", tag, outcome)
		}
	}
	return got
}

type outcomes map[uint64]pb.Outcome

// moment is long enough for a batch, and for any answer that waits to share a write.
const moment = 220 * time.Millisecond

func wantRefusal(t *testing.T, a *pb.StreamAnswer, want pb.Refusal) {
	t.Helper()
	if a.Failure.GetRefusal() != want || a.Failure.GetMessage() == "" {
		t.Fatalf("tag %d: refused with %v, want %v and a message", a.Tag, a.Failure, want)
	}
}

// lose drops every message of one type until the test says otherwise.
func lose[T any](n *gatewaytest.Network) {
	n.Do(func() {
		n.Lose = func(_, _ string, m any) bool {
			_, is := m.(*T)
			return is
		}
	})
}

func heal(n *gatewaytest.Network) { n.Do(func() { n.Lose = nil }) }

// countSubmits returns a function that says how many messages and spends have gone to the shards.
func countSubmits(n *gatewaytest.Network) func() (messages, spends int) {
	var messages, spends int
	n.Do(func() {
		n.Lose = func(_, _ string, m any) bool {
			if submit, ok := m.(*wire.Submit); ok {
				messages, spends = messages+1, spends+len(submit.Tags)
			}
			return false
		}
	})
	return func() (m, s int) {
		n.Do(func() { m, s = messages, spends })
		return m, s
	}
}

// post makes a plain HTTP/1.1 call with a JSON body.
func post(t *testing.T, transport *http.Transport, url, token, body string) (int, string) {
	t.Helper()
	request, _ := http.NewRequestWithContext(context.Background(), http.MethodPost, url, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	// protojson varies its spaces on purpose.
	return response.StatusCode, strings.ReplaceAll(string(text), `, "`, `,"`)
}

func spendJSON(s proof.Spend, more string) string {
	return fmt.Sprintf(`{"owner":"%v","source":"%v","payload":"%v","signature":"%x"%s}`, s.Owner(), s.Source(), s.Payload(), s.Signature(), more)
}

func certificatePaths(folder string) (cert, key string) {
	return filepath.Join(folder, "cert.pem"), filepath.Join(folder, "key.pem")
}

// secured returns the settings of a gateway with TLS, and a pool that trusts it.
func secured(t *testing.T) (config gateway.Config, roots *x509.CertPool) {
	folder := t.TempDir()
	config.CertFile, config.KeyFile = certificatePaths(folder)
	return config, writeCertificate(t, folder)
}

// writeCertificate writes a new self-signed certificate for 127.0.0.1, and returns a pool that trusts it.
func writeCertificate(t testing.TB, folder string) *x509.CertPool {
	return writeCertificateUntil(t, folder, time.Now().Add(time.Hour))
}

func writeCertificateUntil(t testing.TB, folder string, expiry time.Time) *x509.CertPool {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{NotBefore: time.Now().Add(-time.Hour), NotAfter: expiry, IPAddresses: []net.IP{{127, 0, 0, 1}}}
	certDER, certErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER})
	keyPEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	certPath, keyPath := certificatePaths(folder)
	if err := errors.Join(certErr, keyErr, os.WriteFile(certPath, certPEM, 0o600), os.WriteFile(keyPath, keyPEM, 0o600)); err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certPEM)
	return roots
}
