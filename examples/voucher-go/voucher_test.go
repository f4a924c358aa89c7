package main

import (
	"bytes"
	"encoding/json"
	"log"
	"os"
	"strings"
	"testing"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/testnet"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnARealNetwork(t *testing.T) {
	binary, err := testnet.Build(t.TempDir())
	must(t, err)
	local := testnet.Start(t, testnet.Config{Binary: binary, Dir: t.TempDir(), Init: []string{"--round", "250ms", "--replicas", "1"}})
	network, err := proof.LoadNetwork(local.File())
	must(t, err)

	t.Run("it prints what the README says", func(t *testing.T) {
		var out bytes.Buffer
		must(t, run(t.Context(), network, log.New(&out, "", 0)))
		readme, err := os.ReadFile("../README.md")
		must(t, err)
		if !strings.Contains(string(readme), "```text\n"+out.String()+"```") {
			t.Errorf("it printed:\n%s", &out)
		}
	})
	t.Run("true proofs do not make a false history", func(t *testing.T) { falseHistories(t, network) })
}

func falseHistories(t *testing.T, network *proof.Network) {
	c, err := client.New(network, client.Options{})
	must(t, err)
	defer c.Close()
	issuer, alice, bob := newPerson("").key, newPerson("").key, newPerson("").key
	wallet := Wallet{network, c, publicKey(issuer)}
	v, _, err := wallet.Transfer(t.Context(), Voucher{Terms: "one coffee"}, issuer, publicKey(alice))
	must(t, err)
	v, _, err = wallet.Transfer(t.Context(), v, alice, publicKey(bob))
	must(t, err)

	text, err := json.Marshal(v)
	must(t, err)
	var received Voucher
	must(t, json.Unmarshal(text, &received))
	verifier := proof.NewVerifier(network)
	if holding, err := received.Check(verifier, wallet.Issuer); err != nil || holding.Owner != publicKey(bob) {
		t.Fatalf("the true history gives %v, %v", holding, err)
	}
	if _, err := v.Check(verifier, publicKey(alice)); err == nil {
		t.Error("another issuer passes")
	}
	first, second := v.Transfers[0], v.Transfers[1]
	for name, retold := range map[string]Voucher{
		"other terms":         {"ten coffees", v.Transfers},
		"a missing transfer":  {v.Terms, []Transfer{second}},
		"a repeated transfer": {v.Terms, []Transfer{first, first}},
		"another owner":       {v.Terms, []Transfer{first, {publicKey(alice), second.Proof}}},
	} {
		if _, err := retold.Check(verifier, wallet.Issuer); err == nil {
			t.Errorf("a history with %s passes", name)
		}
	}
}
