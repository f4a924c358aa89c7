package main

import (
	"bytes"
	"crypto/ed25519"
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
	"keelstone.example/keelstone/internal/cli"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/simhost"
	"keelstone.example/keelstone/test/testnet"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// withNetwork runs a subtest on a network of its own, which has real nodes and a simulated clock.
func withNetwork(t *testing.T, name string, test func(*testing.T, *proof.Network)) {
	t.Run(name, func(t *testing.T) {
		simhost.Test(t, cli.Run, func(t *testing.T) {
			local := testnet.Start(t, testnet.Config{Dir: t.TempDir(), Init: []string{"--round", "250ms", "--replicas", "1"}})
			network, err := proof.LoadNetwork(local.File())
			must(t, err)
			test(t, network)
		})
	})
}

func TestOnARealNetwork(t *testing.T) {
	withNetwork(t, "it prints what the README says", func(t *testing.T, network *proof.Network) {
		var out bytes.Buffer
		must(t, run(t.Context(), network, log.New(&out, "", 0)))
		readme, err := os.ReadFile("../README.md")
		must(t, err)
		if !strings.Contains(string(readme), "```text\n"+out.String()+"```") {
			t.Errorf("it printed:\n%s", &out)
		}
	})
	for name, test := range map[string]func(*testing.T, *town){
		"true proofs do not make a false history":        falseHistories,
		"a certified spend does not make money":          inflatedOutputs,
		"a payment counts once":                          repeatedPayments,
		"a voucher is renewed once":                      repeatedRenewals,
		"an abandoned payment is never made":             abandonedPayment,
		"an abandoned payment that got through is known": lostAnswer,
		"a wallet that stops at any step pays once":      interruptedPayment,
		"a restored wallet pays all or nothing":          restoredWallet,
		"a payment that fails in part is finished":       partPayment,
		"a restored till takes no payment again":         restoredTill,
		"a bad invoice costs nothing":                    badInvoices,
		"a wallet that cannot be saved loses nothing":    failedSaves,
	} {
		withNetwork(t, name, func(t *testing.T, network *proof.Network) {
			c, err := client.New(network, client.Options{})
			must(t, err)
			defer c.Close()
			town := newTown(network, c, t.TempDir(), log.New(io.Discard, "", 0))
			must(t, errors.Join(town.issue(t.Context(), town.alice, 5), town.issue(t.Context(), town.alice, 3)))
			test(t, town)
		})
	}
}

func want(t *testing.T, err, wanted error) {
	t.Helper()
	if !errors.Is(err, wanted) {
		t.Fatalf("got %v, want %v", err, wanted)
	}
}

func wantBalance(t *testing.T, w *Wallet, balance uint64, orders int) {
	t.Helper()
	if w.Balance() != balance || len(w.Orders) != orders {
		t.Fatalf("%s has %d and %d open orders, want %d and %d", name(w), w.Balance(), len(w.Orders), balance, orders)
	}
}

func bill(t *testing.T, w *Wallet, amount uint64) Invoice {
	t.Helper()
	invoice, err := w.Invoice(t.Context(), amount)
	must(t, err)
	return invoice
}

func pay(t *testing.T, w *Wallet, invoice Invoice) []Voucher {
	t.Helper()
	vouchers, err := w.Pay(t.Context(), invoice)
	must(t, err)
	return vouchers
}

// fromDisk returns a wallet as a crash or a backup would leave it now, with a file of its own.
func fromDisk(t *testing.T, w *Wallet) *Wallet {
	t.Helper()
	copied, err := OpenWallet(w.Mint, w.path)
	must(t, err)
	copied.path = filepath.Join(t.TempDir(), "a copy of "+name(w))
	must(t, copied.save())
	return copied
}

func falseHistories(t *testing.T, town *town) {
	invoice := bill(t, town.bob, 2)
	paid := pay(t, town.alice, invoice)
	text, err := json.Marshal(paid[0])
	must(t, err)
	verifier := proof.NewVerifier(town.cafe.Network)
	retell := func(issuer *Wallet, change func(*Voucher)) (Holding, error) {
		var v Voucher
		must(t, json.Unmarshal(text, &v))
		change(&v)
		return v.Check(verifier, issuer.Owner())
	}
	if holding, err := retell(town.cafe, func(*Voucher) {}); err != nil || holding.Output != invoice.Output {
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
	for _, shown := range []Invoice{invoice, bill(t, town.carol, 2)} {
		if err := town.carol.Receive(shown, paid); err == nil || town.carol.Balance() != 0 {
			t.Error("Carol takes Bob's voucher")
		}
	}
}

func inflatedOutputs(t *testing.T, town *town) {
	alice, bob := town.alice, town.bob
	for i, amounts := range [][2]uint64{{5, 5}, {4, math.MaxUint64}} { // the second wraps round to 3
		invoice := bill(t, bob, amounts[0])
		alice.Orders = []order{{alice.Held[i], invoice, []Output{invoice.Output, {town.carol.Owner(), amounts[1]}}}}
		if err := bob.Receive(invoice, pay(t, alice, invoice)); err == nil || bob.Balance() != 0 {
			t.Errorf("outputs of %v pass", amounts)
		}
	}
}

func repeatedPayments(t *testing.T, town *town) {
	bob, invoice := town.bob, bill(t, town.bob, 7)
	paid := pay(t, town.alice, invoice)
	want(t, bob.Receive(invoice, []Voucher{paid[0], paid[0]}), ErrShort)
	must(t, bob.Receive(invoice, slices.Concat(paid, paid)))
	want(t, bob.Receive(invoice, pay(t, town.alice, invoice)), ErrClosed)
	wantBalance(t, town.alice, 1, 0)
	must(t, town.pay(t.Context(), bob, town.carol, 7))
	cancelled := bill(t, town.alice, 1)
	town.alice.Cancel(cancelled)
	want(t, town.alice.Receive(cancelled, pay(t, town.carol, cancelled)), ErrClosed)
	want(t, bob.Receive(invoice, paid), ErrClosed)
	bob = fromDisk(t, bob)
	want(t, bob.Receive(invoice, paid), ErrDoubtful)
	wantBalance(t, bob, 0, 0)
	paid[1].Transfers[1].Taken = 1 // Alice's own change, shown to her as a payment
	if town.alice.Receive(bill(t, town.alice, 1), paid[1:]) == nil {
		t.Error("Alice takes her own change for a payment")
	}
}

func repeatedRenewals(t *testing.T, town *town) {
	ctx, restored := t.Context(), NewWallet(town.cafe.Mint, town.cafe.Key, town.cafe.path)
	if _, err := town.cafe.Renew(ctx, []Voucher{town.alice.Held[0].Voucher}); err == nil {
		t.Error("a voucher that can still be spent is renewed")
	}
	invoice := bill(t, town.alice, 8)
	old, err := town.alice.Surrender(ctx, invoice)
	must(t, err)
	first, err := town.cafe.Renew(ctx, slices.Concat(old, old))
	must(t, err)
	if _, err := restored.Renew(ctx, old[:1]); err == nil {
		t.Error("a voucher is renewed twice")
	}
	again, err := restored.Renew(ctx, []Voucher{old[1], old[0]})
	must(t, err)
	must(t, town.alice.Receive(invoice, []Voucher{first, again}))
	wantBalance(t, town.alice, 8, 0)
}

// The TypeScript example has the same test, which keeps the two to one scheme.
func TestTheHashesOfTheScheme(t *testing.T) {
	owner := proof.PublicKey{}.Owner()
	holding := Voucher{Serial: "1", Amount: 5}.origin(owner).next([]Output{{owner, 2}, {owner, 3}}, 1)
	if got := holding.surrenderPayload(owner).String(); got != "eabf97da137f0d40c049cdd4aaa08d641552140a7713185724b26f43f995aaf9" {
		t.Fatal(got)
	}
	wallet := NewWallet(Mint{}, ed25519.NewKeyFromSeed(make([]byte, 32)), "")
	if got := ownerOf(wallet.keyOf(&Invoice{})).String(); got != "12c5d1781a90cae397cff844c5822b311d9e22fa4f141d2ef25b34bdfd2ee3da" {
		t.Fatal(got)
	}
}
