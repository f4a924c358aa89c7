package gateway_test

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

func TestProveOverItsRateSucceedsAfterTheWaitThatItNames(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		shop := addToken(t, path, access.Token{Name: "shop", Rate: 2, Burst: 50})
		n.Start(0, gateway.Config{TokensFile: path})
		prove := func(states int) (*pb.ProveResponse, error) {
			request := new(pb.ProveRequest)
			for i := range states {
				request.StateIds = append(request.StateIds, proof.Hash{byte(i)}.String())
			}
			transport := overHTTP2(n.Dial)
			defer transport.CloseIdleConnections()
			return rpcClient(transport, shop).Prove(t.Context(), request)
		}
		if _, err := prove(51); connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "50 states") {
			t.Fatalf("more states than the burst: %v", err)
		}
		if r, err := prove(40); len(r.GetBundle()) == 0 {
			t.Fatal(r.GetFailure(), err)
		}
		r, err := prove(16) // 10 are left
		wait := time.Duration(r.GetFailure().GetRetryAfterMs()) * time.Millisecond
		if r.GetFailure().GetRefusal() != pb.Refusal_REFUSAL_RATE_LIMITED || wait < 2900*time.Millisecond || wait > 3*time.Second {
			t.Fatal(r.GetFailure(), err)
		}
		time.Sleep(wait)
		if r, err := prove(16); len(r.GetBundle()) == 0 {
			t.Fatal(r.GetFailure(), err)
		}
	})
}
