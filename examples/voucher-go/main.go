// Command voucher-go issues vouchers, pays at a till, resells a ticket, restores a wallet
// from its seed and store, and credits shops. docs/tasks/take-payments.md explains each call.
//
//	go run ./examples/voucher-go net/network.json
package main

import (
	"context"
	"errors"
	"log"
	"os"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/voucher"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Print("usage: voucher-go NETWORK_FILE")
		os.Exit(2)
	}
	run(context.Background(), must(proof.LoadNetwork(os.Args[1])), log.New(os.Stdout, "", 0))
}

func run(ctx context.Context, network *proof.Network, out *log.Logger) {
	c := must(client.New(network, client.Options{Token: os.Getenv("KEELSTONE_TOKEN")}))
	defer c.Close()
	dir := must(os.MkdirTemp("", "wallets"))
	defer os.RemoveAll(dir)
	open := func(seed voucher.Seed) *voucher.Wallet {
		return must(voucher.Open(ctx, voucher.Config{Client: c, Seed: seed, Store: voucher.Folder(dir)}))
	}
	alicesSeed := voucher.NewSeed()
	town, cafe, alice, bob := open(voucher.NewSeed()), open(voucher.NewSeed()), open(alicesSeed), open(voucher.NewSeed())

	euro := voucher.Terms{Issuer: town.Issuer(), Text: "EUR"}
	ticket := voucher.Terms{Issuer: town.Issuer(), Text: "Concert"}.Of(1)
	must(town.Issue(ctx, euro.Of(10), 3))
	must(town.Issue(ctx, ticket, 1))
	check(pay(ctx, town, must(alice.Invoice(ctx, euro.Of(30)))))
	check(pay(ctx, town, must(bob.Invoice(ctx, ticket))))
	out.Print("The town gives Alice three vouchers of 10, and Bob a ticket")

	oldPhone := open(alicesSeed)
	check(pay(ctx, alice, must(cafe.Invoice(ctx, euro.Of(17)))))
	out.Printf("Alice pays the cafe %d, and keeps %d", cafe.Balance(euro), alice.Balance(euro))

	if err := pay(ctx, oldPhone, must(cafe.Invoice(ctx, euro.Of(30)))); !errors.Is(err, voucher.ErrAborted) {
		log.Fatal("a double spend ended with ", err)
	}
	out.Printf("Her old phone offers all 30 again. The deal aborts, and the cafe still has %d", cafe.Balance(euro))

	alice = open(alicesSeed)
	must(alice.Sync(ctx))
	out.Printf("A new phone with her seed and her store finds %d", alice.Balance(euro))

	check(pay(ctx, alice, must(bob.Offer(ctx, ticket, euro.Of(13)))))
	out.Printf("She buys Bob's ticket for %d, in one deal", bob.Balance(euro))

	restated := must(town.Restate(ctx, must(alice.Export(ctx, alice.Vouchers()[0].ID))))
	check(alice.Import(ctx, restated))
	out.Printf("The town restates it in %d bytes", len(restated))

	sale := must(cafe.InvoiceTo(ctx, euro.Of(4), "cafe"))
	report := must(bob.Sign(ctx, must(voucher.ParseInvoice(sale.Invoice()))))
	check(errors.Join(sale.Collect(ctx, report), bob.Await(ctx, report)))
	credit := must(town.Check(ctx, report)) // a back office stores it under credit.Key
	out.Printf("Bob pays %d straight to the account %q", credit.Amount, credit.Account)

	tally := must(town.Tally(ctx, euro, append(must(cafe.Redeem(ctx, euro, "cafe")), report)))
	out.Printf("The cafe redeems its takings, and is owed %d. Vouchers with something left: %d", tally.Redeemed["cafe"], len(tally.Unredeemed))
}

// pay plays both sides of a sale. Only the invoice and the payment pass between them.
func pay(ctx context.Context, payer *voucher.Wallet, sale *voucher.Sale) error {
	invoice := must(voucher.ParseInvoice(sale.Invoice())) // an app shows its Price and Goods here
	payment := must(payer.Sign(ctx, invoice))
	return errors.Join(sale.Collect(ctx, payment), payer.Await(ctx, payment))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
