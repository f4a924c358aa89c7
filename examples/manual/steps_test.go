package manual

import (
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/client/gate"
	"keelstone.example/keelstone/internal/cli"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/simhost"
	"keelstone.example/keelstone/test/testnet"
	"keelstone.example/keelstone/voucher"
)

const token = "" // a new local network needs none

// docs/tasks/spend-from-an-app.md
func TestSpendFromAnApp(t *testing.T) {
	onANetwork(t, func(ctx context.Context, t *testing.T) {
		network, err := proof.LoadNetwork("network.json")
		must(t, err)
		sent := client.Folder("sent")
		c, err := client.New(network, client.Options{Token: token, Sent: sent})
		must(t, err)
		defer c.Close()

		public, key, err := ed25519.GenerateKey(nil)
		must(t, err)
		owner, err := proof.NewOwner(public)
		must(t, err)
		err = client.NoteNewKey(sent, owner)
		must(t, err)

		source, payload := proof.Hash{1}, proof.Hash{2}
		spend := proof.SignSpend(network.ID, key, source, payload)
		result, err := c.Spend(ctx, spend)
		must(t, err)
		want(t, result.Outcome, client.Certified)
		rival, err := c.Spend(ctx, proof.SignSpend(network.ID, key, source, proof.Hash{3}))
		must(t, err)
		want(t, rival.Outcome, client.Conflict)

		for _, result := range []client.Result{result, rival} {
			file := c.Verifier().StateFile(*result.Checkpoint, result.StateID, result.Proof, nil)
			err = os.WriteFile("proof.json", file.Encode(), 0o644)
			must(t, err)
			saved, err := proof.LoadFile("proof.json")
			must(t, err)
			_, err = proof.NewVerifier(network).VerifyFile(saved, proof.Freshness{})
			must(t, err)
		}
	})
}

// docs/tasks/serve-a-crowd.md
func TestServeACrowd(t *testing.T) {
	onANetwork(t, func(ctx context.Context, t *testing.T) {
		network, err := proof.LoadNetwork("network.json")
		must(t, err)
		record, showWait := client.Folder("sent"), func(expected time.Duration) { t.Log("about", expected) }
		c, err := client.New(network, client.Options{Sent: record, OnWait: showWait})
		must(t, err)
		defer c.Close()

		must(t, awaitTurn(ctx, c))
		key, _ := newKey(t)
		spend := proof.SignSpend(network.ID, key, proof.Hash{1}, proof.Hash{2})
		result, err := c.Spend(ctx, spend)
		must(t, err)
		want(t, result.Outcome, client.Certified)
	})
}

func awaitTurn(ctx context.Context, c *client.Client) error {
	waiting, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	if err := c.AwaitTurn(waiting); err != nil {
		return err
	}
	return nil
}

// docs/tasks/admit-tickets.md
func TestAdmitTickets(t *testing.T) {
	onANetwork(t, func(ctx context.Context, t *testing.T) {
		network, c := connect(t)
		key, owner := newKey(t)
		source, opened := proof.Hash{1}, 0
		turnstile := struct{ Open func() error }{func() error { opened++; return nil }}
		reader := struct{ Exchange func([]byte) ([]byte, error) }{gate.Ticket{Network: network.ID, Key: key, Source: source}.Answer}

		entrance := gate.Gate{Client: c, Name: "north-3", Scans: gate.Folder("scans"), Open: turnstile.Open}
		for _, verdict := range []gate.Verdict{gate.Admit, gate.Used} {
			decision, err := entrance.AdmitPhone(ctx, gate.Phone{Owner: owner, Source: source, Ask: reader.Exchange})
			must(t, err)
			want(t, decision.Verdict, verdict)
		}
		want(t, opened, 1)
	})
}

// docs/tasks/issue-vouchers.md, and the steps of docs/tasks/take-payments.md
func TestIssueVouchersAndTakePayments(t *testing.T) {
	onANetwork(t, func(ctx context.Context, t *testing.T) {
		bank, phone, till := openWallet(ctx, t), openWallet(ctx, t), openWallet(ctx, t)
		end := time.Now().AddDate(1, 0, 0)
		euro := voucher.Terms{Issuer: bank.Issuer(), Text: "EUR cents", Lapses: end.Unix()}

		var links []*voucher.Link
		mail := func(_ voucher.Serial, text string) {
			link, err := voucher.ParseLink(text)
			must(t, err)
			links = append(links, link)
		}
		batch, err := bank.IssueLinks(ctx, "order 17", euro.Of(500), 1_000_000)
		must(t, err)
		for serial, text := range bank.Links(batch) {
			mail(serial, text)
			if len(links) == 3 { // a real mailing goes on
				break
			}
		}
		link := links[0]
		err = phone.Claim(ctx, link)
		must(t, err)

		sale, err := till.InvoiceTo(ctx, euro.Of(370), "shop 7")
		must(t, err)
		shown := sale.Invoice()
		invoice, err := voucher.ParseInvoice(shown)
		must(t, err)
		payment, err := phone.Sign(ctx, invoice)
		must(t, err)
		err = sale.Collect(ctx, payment)
		must(t, err)
		err = phone.Await(ctx, payment)
		must(t, err)
		want(t, phone.Balance(euro), 130)

		report := payment
		credit, err := bank.Check(ctx, report)
		must(t, err)
		want(t, credit.Account, "shop 7")
		want(t, credit.Amount, 370)

		outcomes := bank.TakeBack(ctx, links...)
		want(t, errors.Is(outcomes[0], voucher.ErrClaimed), true)
		must(t, errors.Join(outcomes[1:]...))
	})
}

// docs/tasks/take-payments.md#resell-a-ticket
func TestResellATicket(t *testing.T) {
	onANetwork(t, func(ctx context.Context, t *testing.T) {
		seller, buyer := openWallet(ctx, t), openWallet(ctx, t)
		ticket, euro := issue(ctx, t, seller, "Concert", 1), issue(ctx, t, buyer, "EUR cents", 4000)
		must(t, resell(ctx, seller, buyer, ticket, euro))
		want(t, buyer.Balance(ticket), 1)
		want(t, seller.Balance(euro), 4000)
	})
}

func resell(ctx context.Context, seller, buyer *voucher.Wallet, ticket, euro voucher.Terms) error {
	sale, err := seller.Offer(ctx, ticket.Of(1), euro.Of(4000))
	if err != nil {
		return err
	}
	invoice, err := voucher.ParseInvoice(sale.Invoice())
	if err != nil {
		return err
	}
	if invoice.Goods() != ticket.Of(1) || invoice.Price() != euro.Of(4000) {
		return errors.New("not what we agreed")
	}
	payment, err := buyer.Sign(ctx, invoice)
	if err != nil {
		return err
	}
	return errors.Join(sale.Collect(ctx, payment), buyer.Await(ctx, payment))
}

// docs/tasks/offline-entrance.md
func TestRunAnEntranceWithNoSignal(t *testing.T) {
	onANetwork(t, func(ctx context.Context, t *testing.T) {
		network, _ := connect(t)
		club, venue, phone := openWallet(ctx, t), openWallet(ctx, t), openWallet(ctx, t)
		seat := issue(ctx, t, club, "Row 4, seat 9", 1)
		gift, err := phone.Invoice(ctx, seat.Of(1))
		must(t, err)
		pay(ctx, t, club, gift)

		sale, err := venue.InvoiceTo(ctx, seat.Of(1), "final/north")
		must(t, err)
		payment := pay(ctx, t, phone, sale)

		groupOf := map[voucher.Value]string{seat.Of(1): "final/north"}
		request, err := phone.PassRequest(payment)
		must(t, err)
		pass, err := club.GrantPass(ctx, request, func(ticket voucher.Value, group string) bool {
			return groupOf[ticket] == group
		})
		must(t, err)

		issuer, seats := seat.Issuer, map[voucher.Terms]bool{seat: true}
		must(t, os.Mkdir("admitted", 0o700))
		gate := voucher.Gate{Network: network.ID, Issuer: issuer, Group: "final/north", Admitted: voucher.AdmissionsFolder("admitted")}
		gate.Takes = func(ticket voucher.Terms) bool { return seats[ticket] }
		shown, err := gate.Admit(ctx, pass)
		must(t, err)
		want(t, shown.Text, seat.Text)
		_, err = gate.Admit(ctx, pass)
		want(t, errors.Is(err, voucher.ErrUsed), true)
	})
}

// docs/tasks/take-payments.md#open-a-wallet
func connect(t *testing.T) (*proof.Network, *client.Client) {
	network, err := proof.LoadNetwork("net/network.json")
	must(t, err)
	c, err := client.New(network, client.Options{Token: token})
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return network, c
}

func openWallet(ctx context.Context, t *testing.T) *voucher.Wallet {
	_, c := connect(t)
	seed, err := voucher.SeedFile("till.seed")
	must(t, err)
	must(t, os.Remove("till.seed")) // so that the next wallet is another
	w, err := voucher.Open(ctx, voucher.Config{Client: c, Seed: seed, Store: voucher.Folder("store")})
	must(t, err)
	open, err := w.Sync(ctx)
	must(t, err)
	want(t, open, 0)
	return w
}

// issue puts a voucher into its issuer's own wallet.
func issue(ctx context.Context, t *testing.T, w *voucher.Wallet, text string, amount uint64) voucher.Terms {
	terms := voucher.Terms{Issuer: w.Issuer(), Text: text}
	_, err := w.Issue(ctx, terms.Of(amount), 1)
	must(t, err)
	return terms
}

func pay(ctx context.Context, t *testing.T, payer *voucher.Wallet, sale *voucher.Sale) []byte {
	invoice, err := voucher.ParseInvoice(sale.Invoice())
	must(t, err)
	payment, err := payer.Sign(ctx, invoice)
	must(t, err)
	must(t, errors.Join(sale.Collect(ctx, payment), payer.Await(ctx, payment)))
	return payment
}

func newKey(t *testing.T) (ed25519.PrivateKey, proof.Owner) {
	public, key, err := ed25519.GenerateKey(nil)
	must(t, err)
	owner, err := proof.NewOwner(public)
	must(t, err)
	return key, owner
}

// onANetwork runs steps in a folder that has net/network.json, and a copy as network.json.
func onANetwork(t *testing.T, steps func(context.Context, *testing.T)) {
	simhost.Test(t, cli.Run, func(t *testing.T) {
		dir := t.TempDir()
		nodes := testnet.Start(t, testnet.Config{Dir: dir, Init: []string{"--round", "250ms", "--replicas", "1", "--archive", "none"}})
		must(t, os.Link(nodes.File(), nodes.Path("network.json")))
		must(t, os.Chdir(dir)) // each test has a process of its own
		steps(t.Context(), t)
	})
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func want[T comparable](t *testing.T, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}
