// Command voucherpeer is a Go wallet for the TypeScript SDK's tests to trade with.
//
//	voucherpeer NETWORK_FILE SEED_FILE STORE_FOLDER
//
// It prints its issuer key and the URL at which it serves the folder. Then it answers each line of JSON with another.
package main

import (
	"context"
	"encoding/json"
	"fmt"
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
	Goods voucher.Value
	Data  proof.HexBytes
	Text  string // a link, an account or a store's folder
	Count int

	Reports []proof.HexBytes
}

type peer struct {
	client *client.Client
	wallet *voucher.Wallet
	sale   *voucher.Sale
}

func main() {
	ctx, store := context.Background(), voucher.Folder(os.Args[3])
	c := must(client.New(must(proof.LoadNetwork(os.Args[1])), client.Options{}))
	p := peer{client: c, wallet: must(voucher.Open(ctx, voucher.Config{Client: c, Seed: must(voucher.SeedFile(os.Args[2])), Store: store}))}
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	check(out.Encode([]any{p.wallet.Issuer(), httptest.NewServer(voucher.StoreHandler(store)).URL}))
	for o := (order{}); in.Decode(&o) == nil; o = (order{}) {
		check(out.Encode(p.obey(ctx, o)))
	}
}

func (p *peer) obey(ctx context.Context, o order) any {
	switch w := p.wallet; o.Do {
	case "open":
		p.wallet = must(voucher.Open(ctx, voucher.Config{Client: p.client, Seed: voucher.Seed(o.Data), Store: voucher.Folder(o.Text)}))
		return p.wallet.Issuer()
	case "issue links":
		var links []string
		for _, link := range w.Links(must(w.IssueLinks(ctx, "", o.Value, o.Count))) {
			links = append(links, link)
		}
		return links
	case "take back":
		return ending(w.TakeBack(ctx, must(voucher.ParseLink(o.Text)))[0])
	case "claim":
		return ending(w.Claim(ctx, must(voucher.ParseLink(o.Text))))
	case "offer":
		p.sale = must(w.Offer(ctx, o.Goods, o.Value))
		return proof.HexBytes(p.sale.Invoice())
	case "try to collect":
		return ending(p.sale.Collect(ctx, o.Data))
	case "import":
		return ending(w.Import(ctx, o.Data))
	case "redeem":
		return proof.HexBytes(must(w.Redeem(ctx, o.Value.Terms, o.Text))[0])
	case "forget":
		return ending(w.Forget(ctx, must(w.Receipts(ctx))[:o.Count]...))
	case "sync with":
		return must(w.SyncWith(ctx, voucher.Folder(o.Text)))
	case "holdings":
		return holdings(ctx, w)
	case "books":
		return books(ctx, w, o)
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

// ending is "ok", or the error's text.
func ending(err error) string {
	if err != nil {
		return err.Error()
	}
	return "ok"
}

// holdings has a line for each voucher and receipt.
func holdings(ctx context.Context, w *voucher.Wallet) []string {
	lines := []string{}
	for _, v := range w.Vouchers() {
		lines = append(lines, fmt.Sprintf("voucher %s %s %d %s %d %t", v.ID, v.Serial, v.Amount, v.Text, v.History, v.Locked))
	}
	for _, r := range must(w.Receipts(ctx)) {
		lines = append(lines, fmt.Sprintf("receipt %s %t %t %s %x", r.Sale, r.Paid, r.Incoming, r.RedeemedFor, r.Payment))
	}
	return lines
}

// books has a line for each entry of a tally.
func books(ctx context.Context, w *voucher.Wallet, o order) []string {
	var reports [][]byte
	for _, report := range o.Reports {
		reports = append(reports, report)
	}
	t, lines := must(w.Tally(ctx, o.Value.Terms, reports)), []string{}
	for kind, totals := range map[string]map[string]uint64{"redeemed": t.Redeemed, "late": t.Late, "unissued": t.Unissued} {
		for account, amount := range totals {
			lines = append(lines, fmt.Sprintf("%s %s %d", kind, account, amount))
		}
	}
	for serial, amount := range t.Unredeemed {
		lines = append(lines, fmt.Sprintf("unredeemed %s %d", serial, amount))
	}
	for place := range t.Refused {
		lines = append(lines, fmt.Sprintf("refused %d", place))
	}
	return lines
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
