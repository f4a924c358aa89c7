package gateway_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// A timeout header sends a call through the RPC library, which is the reference.
func TestPlainCallsAreAnsweredAsTheLibraryWould(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, _ *terminal) {
		transport := &http.Transport{DialContext: n.Dial, DisableKeepAlives: true}
		post := func(call string, body []byte, header http.Header) (int, string, string) {
			request, _ := http.NewRequest(http.MethodPost, "http://127.0.0.1:7400/keelstone.v1.Gateway/"+call, bytes.NewReader(body))
			request.Header = header
			request.Header.Set("Content-Type", "application/proto")
			response, err := transport.RoundTrip(request)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			answer, _ := io.ReadAll(response.Body)
			return response.StatusCode, response.Header.Get("Content-Type"), string(answer)
		}
		encode := func(m any) []byte { b, _ := pb.Codec{}.Marshal(m); return b }
		hash, owner := proof.Hash{1}.String(), new(n.Spend("voucher", "bob")).Owner().String()
		for name, test := range map[string]struct {
			call   string
			body   []byte
			status int
		}{
			"a lookup":        {"Lookup", encode(&pb.LookupRequest{StateId: hash}), http.StatusOK},
			"a forged spend":  {"Spend", encode(&pb.SpendRequest{Owner: owner, Source: hash, Payload: hash, Signature: hash + hash}), http.StatusOK},
			"a missing field": {"Spend", encode(&pb.SpendRequest{Owner: owner}), http.StatusBadRequest},
			"bad hex":         {"Lookup", encode(&pb.LookupRequest{StateId: "xyz"}), http.StatusBadRequest},
			"not protobuf":    {"Lookup", []byte{0x0a, 0x7f, 1}, http.StatusBadRequest},
		} {
			status, kind, answer := post(test.call, test.body, http.Header{})
			_, wantKind, want := post(test.call, test.body, http.Header{"Connect-Timeout-Ms": {"9000"}})
			if status != test.status || kind != wantKind || answer != strings.Replace(want, "unmarshal message: ", "", 1) {
				t.Errorf("%s: got %d %s %q, want %d %s %q", name, status, kind, answer, test.status, wantKind, want)
			}
		}
	})
}

func TestAWebPageMayReadTheAnswerToAPlainCall(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		shop := addToken(t, path, access.Token{Name: "shop"})
		n.Start(0, gateway.Config{TokensFile: path})
		transport := &http.Transport{DialContext: n.Dial, DisableKeepAlives: true}
		body, _ := pb.Codec{}.Marshal(&pb.LookupRequest{StateId: proof.Hash{1}.String()})
		for who, token := range map[string]string{"no token": "", "a token": shop} {
			request, _ := http.NewRequest(http.MethodPost, base+"Lookup", bytes.NewReader(body))
			request.Header = http.Header{"Content-Type": {"application/proto"}, "Origin": {"https://wallet.example"}}
			response, err := bearer{transport, token}.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			if response.StatusCode != http.StatusOK || response.Header.Get("Access-Control-Allow-Origin") != "*" {
				t.Errorf("with %s: status %d, headers %v", who, response.StatusCode, response.Header)
			}
		}
	})
}
