// Command voucherpeer is a Go wallet for the TypeScript SDK's tests to trade with.
//
//	voucherpeer NETWORK_FILE SEED_FILE STORE_FOLDER
//
// It prints its issuer key and the URL at which it serves the folder. Then it answers each line of JSON with another.
package main

import (
	"context"
	"encoding/json"
	"log"
	"net/http/httptest"
	"os"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/voucher"
)

type order struct {
	Do    string
	Value voucher.Value
	Data  proof.HexBytes
}

type peer struct {
	wallet *voucher.Wallet
	sale   *voucher.Sale
}

func main() {
	ctx, store := context.Background(), voucher.Folder(os.Args[3])
	c := must(client.New(must(proof.LoadNetwork(os.Args[1])), client.Options{}))
	p := peer{wallet: must(voucher.Open(ctx, voucher.Config{Client: c, Seed: must(voucher.SeedFile(os.Args[2])), Store: store}))}
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	check(out.Encode([]any{p.wallet.Issuer(), httptest.NewServer(voucher.StoreHandler(store)).URL}))
	for o := (order{}); in.Decode(&o) == nil; o = (order{}) {
		check(out.Encode(p.obey(ctx, o)))
	}
}

func (p *peer) obey(ctx context.Context, o order) any {
	switch w := p.wallet; o.Do {
	case "issue":
		must(w.Issue(ctx, o.Value, 1))
		return o.Value
	case "invoice":
		p.sale = must(w.Invoice(ctx, o.Value))
		return proof.HexBytes(p.sale.Invoice())
	case "invoice to":
		p.sale = must(w.InvoiceTo(ctx, o.Value, "Go's shop"))
		return proof.HexBytes(p.sale.Invoice())
	case "check":
		c := must(w.Check(ctx, o.Data))
		return []any{c.Sale, c.Account, c.Amount}
	case "sign":
		return proof.HexBytes(must(w.Sign(ctx, must(voucher.ParseInvoice(o.Data)))))
	case "collect":
		check(p.sale.Collect(ctx, o.Data))
		return p.sale.ID()
	case "restate":
		return proof.HexBytes(must(w.Restate(ctx, o.Data)))
	case "tally":
		return must(w.Tally(ctx, o.Value.Terms, [][]byte{o.Data})).Redeemed
	case "balance":
		must(w.Sync(ctx))
		return w.Balance(o.Value.Terms)
	}
	return "no such order"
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
