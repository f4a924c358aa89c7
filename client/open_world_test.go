package client_test

import (
	"flag"
	"testing"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/test/bubble"
)

// The first gateway and a replica are cut off just before the round that certifies the spend.
func TestOpenAGatewayThatWasJustCutOffCallsNoSpentStateUnspent(t *testing.T) {
	if flag.Lookup("open").Value.String() != "true" {
		t.Skip("a known issue; -open runs it")
	}
	bubble.Test(t, func(t *testing.T) {
		w, ctx := newWorld(t, client.Options{}), t.Context()
		spend := w.Spend("voucher", "bob")
		before, err := w.client.Lookup(ctx, spend.StateID(), 0)
		w.must(err)
		w.leaveBehind(before)
		after, _ := w.client.Lookup(ctx, w.bind(spend), 0)
		w.want(after, client.Spent, 0)
		if r, _ := w.only().Lookup(ctx, spend.StateID(), 0); r.Outcome == client.Unspent {
			t.Error("the state is unspent")
		}
	})
}
