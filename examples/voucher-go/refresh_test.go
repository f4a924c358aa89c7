package main

import (
	"errors"
	"testing"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/puppet"
)

func TestAnOldVoucherIsRefreshed(t *testing.T) {
	then, now := puppet.NewHistory("bob"), puppet.NewHistory("bob").Replace(3)
	urls, dial := puppet.InMemory(t, puppet.New(now))
	c, err := client.New(then.Network, client.Options{Gateways: urls, Dial: dial})
	must(t, err)
	defer c.Close()
	old := Voucher{Amount: 1, Transfers: []Transfer{{Outputs: []Output{{Amount: 1}}, Proof: *then.File(then.Spend.StateID(), nil)}}}
	terminal := proof.NewVerifier(now.Network)
	if _, err := old.Check(terminal, proof.Owner{}); !errors.Is(err, proof.ErrNeedsRefresh) {
		t.Fatalf("before the refresh: %v", err)
	}
	renewed, err := Mint{Network: then.Network, Client: c}.Refresh(t.Context(), old)
	must(t, err)
	_, err = terminal.VerifyFile(&renewed.Transfers[0].Proof, proof.Freshness{})
	must(t, err)
}
