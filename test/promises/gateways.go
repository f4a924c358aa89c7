package promises

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	servicePath   = "/keelstone.v1.Gateway/"
	retryWait     = 200 * time.Millisecond
	tryTimeout    = 20 * time.Second
	patience      = time.Minute // for one question, across all its tries
	maxReplyBytes = 8 << 20
)

// Gateways is the Source of a real network. It asks the gateways in turn, so
// that each of them is checked.
type Gateways struct {
	urls   []string
	token  string
	client *http.Client
	turn   atomic.Uint64
}

// Dial prepares to read a network back. token may be empty.
func Dial(network *Network, token string) *Gateways {
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: http.DefaultTransport.(*http.Transport).DialContext}
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
	if roots := x509.NewCertPool(); roots.AppendCertsFromPEM([]byte(network.CA)) {
		transport.TLSClientConfig = &tls.Config{RootCAs: roots}
	}
	return &Gateways{urls: network.Gateways, token: token, client: &http.Client{Transport: transport}}
}

// Close ends the connections.
func (g *Gateways) Close() { g.client.CloseIdleConnections() }

// retry gives try one gateway after another, until it succeeds or patience runs out.
func (g *Gateways) retry(ctx context.Context, try func(ctx context.Context, url string) error) error {
	for giveUp := time.Now().Add(patience); ; {
		url := g.urls[g.turn.Add(1)%uint64(len(g.urls))]
		bounded, cancel := context.WithTimeout(ctx, tryTimeout)
		err := try(bounded, url+servicePath)
		cancel()
		if err == nil || time.Now().After(giveUp) || sleep(ctx, retryWait) != nil {
			return err
		}
	}
}

func (g *Gateways) post(ctx context.Context, url, contentType string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", contentType)
	if g.token != "" {
		request.Header.Set("Authorization", "Bearer "+g.token)
	}
	response, err := g.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(response.Body, 300))
		return nil, fmt.Errorf("%s: %s: %q", url, response.Status, text)
	}
	return response.Body, nil
}

// reply has the fields that the checker wants from any single call.
type reply struct {
	Checkpoint []byte   `json:"checkpoint"`
	Proof      []byte   `json:"proof"`
	Handovers  [][]byte `json:"handovers"`
}

func (g *Gateways) call(ctx context.Context, method string, arguments map[string]uint64) (r reply, err error) {
	body, _ := json.Marshal(arguments) // numbers cannot fail
	err = g.retry(ctx, func(ctx context.Context, url string) error {
		response, err := g.post(ctx, url+method, "application/json", bytes.NewReader(body))
		if err != nil {
			return err
		}
		defer response.Close()
		return json.NewDecoder(io.LimitReader(response, maxReplyBytes)).Decode(&r)
	})
	return r, err
}

// Latest implements Source.
func (g *Gateways) Latest(ctx context.Context) ([]byte, error) {
	r, err := g.call(ctx, "GetRound", map[string]uint64{})
	return r.Checkpoint, err
}

// Round implements Source.
func (g *Gateways) Round(ctx context.Context, round uint64) ([]byte, error) {
	r, err := g.call(ctx, "GetRound", map[string]uint64{"round": round})
	return r.Checkpoint, err
}

// Handovers implements Source.
func (g *Gateways) Handovers(ctx context.Context) ([][]byte, error) {
	r, err := g.call(ctx, "GetHandovers", map[string]uint64{})
	return r.Handovers, err
}

// Consistency implements Source.
func (g *Gateways) Consistency(ctx context.Context, from, to uint64) ([]byte, error) {
	r, err := g.call(ctx, "Consistency", map[string]uint64{"from": from, "to": to})
	return r.Proof, err
}
