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

func TestABusyGatewayRefusesALargeBundleNoMoreOftenThanOneLookupAndForFree(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		const tries, wanted = 200, 30
		shop := addToken(t, path, access.Token{Name: "shop", Rate: 0.001, Burst: wanted * proof.MaxBundleStates})
		g := n.Start(0, gateway.Config{TokensFile: path})
		transport, request := overHTTP2(n.Dial), new(pb.ProveRequest)
		defer transport.CloseIdleConnections()
		for i := range proof.MaxBundleStates {
			request.StateIds = append(request.StateIds, proof.Hash{byte(i)}.String())
		}
		g.Fill(0.91) // about half of all requests are refused
		time.Sleep(moment)
		proved, refused := 0, 0
		for proved < wanted && refused < tries {
			switch r, err := rpcClient(transport, shop).Prove(t.Context(), request); {
			case len(r.GetBundle()) > 0:
				proved++
			case r.GetFailure().GetRefusal() == pb.Refusal_REFUSAL_OVERLOADED:
				refused++
			default:
				t.Fatalf("after %d bundles and %d refusals: %v, %v", proved, refused, r.GetFailure(), err)
			}
		}
		if proved < wanted || refused == 0 {
			t.Fatalf("%d were proved and %d refused", proved, refused)
		}
	})
}

// Each of the wallet's spends is pending while the rounds go by, as when certification is slow.
func TestABundleOfPendingStatesIsProved(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		n.Do(func() { n.Shards[0].Stalled = true })
		first, second := n.SpendIn(0, 127, "first"), n.SpendIn(0, 127, "second")
		request := &pb.ProveRequest{StateIds: []string{first.StateID().String(), second.StateID().String()}}
		term.send(spendRequest(1, first))
		term.after(moment, outcomes{1: accepted})
		time.AfterFunc(600*time.Millisecond, func() { term.send(spendRequest(2, second)) })
		n.Every(time.Second, n.Certify)
		transport := overHTTP2(n.Dial)
		defer transport.CloseIdleConnections()
		began := time.Now()
		if r, err := rpcClient(transport, "").Prove(t.Context(), request); len(r.GetBundle()) == 0 || time.Since(began) > 1500*time.Millisecond {
			t.Fatal(r.GetFailure(), err, time.Since(began))
		}
	})
}
