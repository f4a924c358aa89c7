package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"math"
	"os"
	"path/filepath"
	"slices"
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
	for name, test := range map[string]func(*testing.T, *town){
		"true proofs do not make a false history":         falseHistories,
		"a certified spend does not make money":           inflatedOutputs,
		"a payment counts once":                           repeatedPayments,
		"a payment of several can fail in part":           partPayment,
		"a wallet that stops in a payment finishes":       interruptedPayment,
		"a voucher is renewed once":                       repeatedRenewals,
		"a wallet that cannot be saved loses nothing":     failedSaves,
		"a payment that is saved and not reported counts": unreportedPayment,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, err := client.New(network, client.Options{})
			must(t, err)
			defer c.Close()
			town := newTown(network, c, t.TempDir(), log.New(io.Discard, "", 0))
			must(t, errors.Join(town.issue(t.Context(), town.alice, 5), town.issue(t.Context(), town.alice, 3)))
			test(t, town)
		})
	}
}

func wantWorth(t *testing.T, w *Wallet, vouchers []Voucher, want uint64) {
	t.Helper()
	if got, err := w.Receive(vouchers); err != nil || got != want {
		t.Fatalf("%s got %d, %v; want %d", name(w), got, err, want)
	}
}

func falseHistories(t *testing.T, town *town) {
	paid, err := town.alice.Pay(t.Context(), town.bob.Owner(), 2)
	must(t, err)
	text, err := json.Marshal(paid[0])
	must(t, err)
	verifier := proof.NewVerifier(town.cafe.Network)
	retell := func(issuer *Wallet, change func(*Voucher)) (Holding, error) {
		var v Voucher
		must(t, json.Unmarshal(text, &v))
		change(&v)
		return v.Check(verifier, issuer.Owner())
	}
	if holding, err := retell(town.cafe, func(*Voucher) {}); err != nil || holding.Output != (Output{town.bob.Owner(), 2}) {
		t.Fatalf("the true history gives %v, %v", holding, err)
	}
	if _, err := retell(town.alice, func(*Voucher) {}); err == nil {
		t.Error("another issuer passes")
	}
	for name, change := range map[string]func(*Voucher){
		"another serial":      func(v *Voucher) { v.Serial += "0" },
		"another amount":      func(v *Voucher) { v.Amount, v.Transfers[0].Outputs[0].Amount, v.Transfers = 9, 9, v.Transfers[:1] },
		"no transfer":         func(v *Voucher) { v.Transfers = nil },
		"a missing transfer":  func(v *Voucher) { v.Transfers = v.Transfers[1:] },
		"a repeated transfer": func(v *Voucher) { v.Transfers[1] = v.Transfers[0] },
		"another owner":       func(v *Voucher) { v.Transfers[1].Outputs[0].Owner = town.carol.Owner() },
		"other shares":        func(v *Voucher) { v.Transfers[1].Outputs[0].Amount, v.Transfers[1].Outputs[1].Amount = 4, 1 },
		"no such output":      func(v *Voucher) { v.Transfers[1].Taken = 2 },
		"a false surrender":   func(v *Voucher) { v.Surrender = &Surrender{town.bob.Owner(), v.Transfers[1].Proof} },
	} {
		if _, err := retell(town.cafe, change); err == nil {
			t.Errorf("a history with %s passes", name)
		}
	}
	if _, err := town.carol.Receive(paid); err == nil {
		t.Error("Carol takes Bob's voucher")
	}
}

func inflatedOutputs(t *testing.T, town *town) {
	alice, bob := town.alice, town.bob
	for i, amounts := range [][2]uint64{{5, 5}, {4, math.MaxUint64}} { // the second wraps round to 3
		paid, err := alice.send(t.Context(), order{alice.Held[i], []Output{{bob.Owner(), amounts[0]}, {town.carol.Owner(), amounts[1]}}})
		must(t, err)
		if _, err := bob.Receive(paid[:1]); err == nil {
			t.Errorf("outputs of %v pass", amounts)
		}
	}
}

func repeatedPayments(t *testing.T, town *town) {
	paid, err := town.alice.Pay(t.Context(), town.bob.Owner(), 7)
	must(t, err)
	wantWorth(t, town.bob, slices.Concat(paid, paid), 7)
	must(t, town.pay(t.Context(), town.bob, town.carol, 7))
	bob, err := OpenWallet(town.bob.Mint, town.bob.path)
	must(t, err)
	wantWorth(t, bob, paid, 0)
	paid[1].Transfers[1].Taken = 1 // Alice's own change, shown to her as a payment
	wantWorth(t, town.alice, paid[1:], 0)
}

func partPayment(t *testing.T, town *town) {
	stale, err := OpenWallet(town.alice.Mint, town.alice.path)
	must(t, err)
	must(t, town.pay(t.Context(), town.alice, town.carol, 5))
	paid, err := stale.Pay(t.Context(), town.bob.Owner(), 7)
	if !errors.Is(err, ErrConflict) || len(stale.Orders) != 0 || stale.Balance() != 1 {
		t.Fatalf("%v, with %d open orders and %d left", err, len(stale.Orders), stale.Balance())
	}
	wantWorth(t, town.bob, paid, 2)
}

func interruptedPayment(t *testing.T, town *town) {
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := town.alice.Pay(cancelled, town.bob.Owner(), 7); !errors.Is(err, ErrUnsettled) {
		t.Fatal(err)
	}
	_, err := town.alice.send(t.Context(), town.alice.Orders[1]) // certified, but the wallet stops before it saves that
	must(t, err)
	alice, err := OpenWallet(town.alice.Mint, town.alice.path)
	must(t, err)
	paid, err := alice.Settle(t.Context())
	must(t, err)
	wantWorth(t, town.bob, paid, 7)
	must(t, town.pay(t.Context(), alice, town.carol, 1))
}

func repeatedRenewals(t *testing.T, town *town) {
	ctx := t.Context()
	if _, err := town.cafe.Renew(ctx, []Voucher{town.alice.Held[0].Voucher}); err == nil {
		t.Error("a voucher that can still be spent is renewed")
	}
	old, err := town.alice.Surrender(ctx)
	must(t, err)
	first, err := town.cafe.Renew(ctx, slices.Concat(old, old))
	must(t, err)
	cafe, err := OpenWallet(town.cafe.Mint, town.cafe.path)
	must(t, err)
	again, err := cafe.Renew(ctx, []Voucher{old[1], old[0]})
	must(t, err)
	wantWorth(t, town.alice, []Voucher{first, again}, 8)
	if _, err := cafe.Renew(ctx, old[:1]); err == nil {
		t.Error("a voucher is renewed twice")
	}
}

func failedSaves(t *testing.T, town *town) {
	carol, path := town.carol, town.carol.path
	paid, err := town.alice.Pay(t.Context(), carol.Owner(), 2)
	must(t, err)
	carol.path = path + "-unmounted/carol"
	if _, err := carol.Receive(paid); err == nil {
		t.Fatal("a payment counts that is not saved")
	}
	carol.path = path
	wantWorth(t, carol, paid, 2)

	carol.path = path + "-unmounted/carol"
	if _, err := carol.Pay(t.Context(), town.bob.Owner(), 1); !errors.Is(err, ErrUnsettled) {
		t.Fatalf("an order that is still open gives %v", err)
	}
	carol.path = path
	paid, err = carol.Settle(t.Context())
	must(t, err)
	wantWorth(t, town.bob, paid, 1)
}

func unreportedPayment(t *testing.T, town *town) {
	paid, err := town.alice.Pay(t.Context(), town.carol.Owner(), 7)
	must(t, err)
	first, err := paid[0].Check(town.carol.Client.Verifier(), town.carol.Issuer)
	must(t, err)
	obstacle := filepath.Join(town.carol.path+".unreported", first.ID().String()+".taken")
	must(t, os.MkdirAll(obstacle, 0o700))
	if _, err := town.carol.Receive(paid); err == nil {
		t.Fatal("the last step did not fail")
	}
	must(t, os.Remove(obstacle))
	carol, err := OpenWallet(town.carol.Mint, town.carol.path)
	must(t, err)
	if carol.Balance() != 7 {
		t.Fatalf("the saved wallet has %d", carol.Balance())
	}
	wantWorth(t, carol, paid, 7)
	wantWorth(t, carol, paid, 0)
	must(t, os.WriteFile(obstacle, nil, 0o600)) // as a crash in the last step leaves it
	if _, err := carol.Receive(paid); !errors.Is(err, ErrDoubtful) {
		t.Fatalf("a payment that may not have been reported gives %v", err)
	}
}

// The TypeScript example has the same test, which keeps the two to one scheme.
func TestTheHashesOfTheScheme(t *testing.T) {
	owner := proof.PublicKey{}.Owner()
	holding := Voucher{Serial: "1", Amount: 5}.origin(owner).next([]Output{{owner, 2}, {owner, 3}}, 1)
	if got := holding.surrenderPayload(owner).String(); got != "eabf97da137f0d40c049cdd4aaa08d641552140a7713185724b26f43f995aaf9" {
		t.Fatal(got)
	}
}
