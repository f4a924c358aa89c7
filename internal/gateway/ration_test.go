package gateway_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// A token's ration holds eight proofs that show another state.
func TestARefusedBundleTakesNothingFromTheRation(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		shop := addToken(t, path, access.Token{Name: "shop"})
		n.Start(0, gateway.Config{TokensFile: path})
		term := openTerminal(t, n, shop)
		var madeUp []string
		for i := range uint64(20) {
			spend := n.Spend(i, "bob")
			term.send(spendRequest(i, spend))
			id := spend.StateID()
			madeUp = append(madeUp, proof.Hash{0: id[0], 30: id[30], 31: id[31]}.String())
		}
		time.Sleep(time.Second)
		n.Certify()
		time.Sleep(time.Second)

		prove := func(token string, ids []string) (*pb.ProveResponse, error) {
			return rpcClient(overHTTP2(n.Dial), token).Prove(t.Context(), &pb.ProveRequest{StateIds: ids})
		}
		if _, err := prove(shop, madeUp[:9]); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("a bundle that can never fit got the error %v", err)
		}
		for i, c := range []struct {
			token   string
			ids     []string
			refusal pb.Refusal
		}{
			{"", madeUp[:1], pb.Refusal_REFUSAL_UNAUTHORIZED},
			{shop, madeUp[:4], 0},
			{shop, madeUp[4:10], pb.Refusal_REFUSAL_RATE_LIMITED},
			{shop, madeUp[10:14], 0},
			{shop, madeUp[14:16], pb.Refusal_REFUSAL_RATE_LIMITED},
		} {
			got, err := prove(c.token, c.ids)
			if err != nil || got.Failure.GetRefusal() != c.refusal || (got.Bundle != nil) != (c.refusal == 0) {
				t.Errorf("bundle %d got %v and the error %v, want %v", i, got.GetFailure(), err, c.refusal)
			}
		}
	})
}
