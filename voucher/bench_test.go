package voucher

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
)

// liveClient reaches the network that KEELSTONE_NETWORK names. Its token, if it needs one, must allow a high rate.
func liveClient(b *testing.B) *client.Client {
	path := os.Getenv("KEELSTONE_NETWORK")
	if path == "" {
		b.Skip("set KEELSTONE_NETWORK to a running test network's file")
	}
	c := must(client.New(must(proof.LoadNetwork(path)), client.Options{Token: os.Getenv("KEELSTONE_TOKEN")}))
	b.Cleanup(c.Close)
	return c
}

func BenchmarkSignByStock(b *testing.B) {
	c, ctx := liveClient(b), b.Context()
	for _, stock := range []int{800, 80_000} {
		b.Run(fmt.Sprint(stock), func(b *testing.B) {
			issuer := must(Open(ctx, Config{Client: c, Seed: NewSeed(), Store: Folder(b.TempDir())}))
			phone := must(Open(ctx, Config{Client: c, Seed: NewSeed(), Store: newMemory()}))
			ticket := Terms{Issuer: issuer.Issuer(), Text: "A ticket"}.Of(1)
			must(issuer.Issue(ctx, ticket, stock))
			for b.Loop() {
				b.StopTimer()
				invoice := must(ParseInvoice(must(phone.Invoice(ctx, ticket)).Invoice()))
				b.StartTimer()
				must(issuer.Sign(ctx, invoice))
			}
		})
	}
}

// BenchmarkAnEvent has 100,000 links claimed, with a race for one in a hundred. Each is then paid to a shop, and the books are closed.
func BenchmarkAnEvent(b *testing.B) {
	const count, crowd = 100_000, 1000
	c, ctx := liveClient(b), b.Context()
	wallet := func() *Wallet { return must(Open(ctx, Config{Client: c, Seed: NewSeed(), Store: newMemory()})) }
	for b.Loop() {
		issuer := wallet()
		ticket := Terms{Issuer: issuer.Issuer(), Text: "A ticket", Lapses: time.Now().Add(time.Hour).Unix()}.Of(1)
		var links []*Link
		for _, text := range issuer.Links(must(issuer.IssueLinks(ctx, "", ticket, count))) {
			links = append(links, must(ParseLink(text)))
		}
		phase := func(name string, work func(i int) error) {
			began := time.Now()
			want(b, parallel.Run(count, crowd, work), nil)
			b.ReportMetric(time.Since(began).Seconds(), name)
		}
		holders, reports := make([]*Wallet, count), make([][]byte, count)
		phase("s-to-claim", func(i int) error {
			rivals := []*Wallet{wallet()}
			if i%100 == 0 {
				rivals = append(rivals, wallet())
			}
			var winners atomic.Int32
			_, failures := atOnce(rivals, func(w *Wallet) (any, error) {
				err := w.Claim(ctx, links[i])
				if err == nil {
					holders[i] = w
					winners.Add(1)
				}
				return nil, err
			})
			if winners.Load() != 1 {
				return errors.Join(append(failures, errors.New("a link has no winner, or two"))...)
			}
			return nil
		})
		phase("s-to-sell", func(i int) error {
			sale := must(wallet().InvoiceTo(ctx, ticket, "shop"))
			reports[i] = must(holders[i].Sign(ctx, must(ParseInvoice(sale.Invoice()))))
			return sale.Collect(ctx, reports[i])
		})
		began := time.Now()
		tally := must(issuer.Tally(ctx, ticket.Terms, reports))
		b.ReportMetric(time.Since(began).Seconds(), "s-for-the-books")
		if tally.Redeemed["shop"] != count || len(tally.Unredeemed)+len(tally.Refused) > 0 {
			b.Fatalf("the books credit %d, and refuse %d", tally.Redeemed["shop"], len(tally.Refused))
		}
	}
}
