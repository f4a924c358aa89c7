package mobile

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cli"
	"keelstone.example/keelstone/test/simhost"
	"keelstone.example/keelstone/test/testnet"
	"keelstone.example/keelstone/voucher"
)

// softChip answers in the forms that a phone's key store does.
type softChip struct {
	key             *ecdsa.PrivateKey
	android, locked bool
}

func (c *softChip) PublicKey() ([]byte, error) {
	if c.android {
		return x509.MarshalPKIXPublicKey(c.key.Public())
	}
	return c.key.PublicKey.Bytes()
}

func (c *softChip) SignDigest(digest []byte) ([]byte, error) {
	if c.locked {
		return nil, errors.New("the user said no")
	}
	return ecdsa.SignASN1(rand.Reader, c.key, digest)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func second[T any](_ T, err error) error { return err }

// event has one kind of ticket.
type event Terms

func (e event) Takes(ticket *Terms) bool { return *ticket == Terms(e) }

// screen notes the waits that it is shown.
type screen []int64

func (s *screen) OnWait(expectedMs int64) { *s = append(*s, expectedMs) }

func TestAnAppWaitsForItsTurn(t *testing.T) {
	simhost.Test(t, cli.Run, func(t *testing.T) {
		nodes := testnet.Start(t, testnet.Config{Dir: t.TempDir(), Init: []string{"--replicas", "1", "--archive", "none"}})
		c := must(Connect(must(os.ReadFile(nodes.File())), "", t.TempDir()))
		defer c.Close()
		var shown screen
		for _, waiter := range []Waiter{nil, &shown, nil} {
			c.SetWaiter(waiter)
			if err := c.AwaitTurn(60); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Equal(shown, screen{0}) {
			t.Errorf("with no line, it was shown %v", shown)
		}

		testnet.Kill(nodes.Nodes("gateway")...)
		if err := c.AwaitTurn(5); err == nil || !strings.HasPrefix(err.Error(), "[no_turn]") {
			t.Errorf("with no gateway: %v", err)
		}
		time.AfterFunc(time.Second, c.Interrupt)
		if err := c.AwaitTurn(600); !errors.Is(err, context.Canceled) {
			t.Errorf("once interrupted: %v", err)
		}
	})
}

func TestAnAppBuysATicketWithItsChip(t *testing.T) {
	simhost.Test(t, cli.Run, func(t *testing.T) {
		want := func(err error, label string) {
			t.Helper()
			if (err == nil) != (label == "") || err != nil && !strings.HasPrefix(err.Error(), label) {
				t.Fatalf("got %v, want %q", err, label)
			}
		}
		nodes := testnet.Start(t, testnet.Config{Dir: t.TempDir(), Init: []string{"--replicas", "1", "--archive", "none"}})
		c := must(Connect(must(os.ReadFile(nodes.File())), "", t.TempDir()))
		defer c.Close()
		store, seed, chip := FolderStore(t.TempDir()), RandomSeed(), &softChip{key: must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))}
		venue, phone := must(c.OpenWallet(RandomSeed(), store, nil)), must(c.OpenWallet(seed, store, chip))
		issuer := venue.Issuer()
		euro, ticket := NewTerms(issuer, "EUR", 0), NewTerms(issuer, "Ticket", 0)
		want(venue.Issue(euro, 10, 3), "")
		want(venue.Issue(ticket, 1, 1), "")
		topUp := must(phone.Invoice(euro, 30))
		want(topUp.Collect(must(venue.Sign(must(ParseInvoice(topUp.Invoice()))))), "")

		chip.android, chip.locked = true, true
		phone = must(c.OpenWallet(seed, store, chip))
		sale := must(venue.Offer(ticket, 1, euro, 25))
		invoice := must(ParseInvoice(sale.Invoice()))
		want(second(phone.Sign(invoice)), "[failed]")
		chip.locked = false
		payment := must(phone.Sign(invoice))
		time.AfterFunc(2*time.Second, c.Interrupt)
		want(phone.AwaitPayment(payment), "[unsettled]")
		want(sale.Collect(payment), "")
		want(sale.Collect(payment), "[closed]")
		want(phone.AwaitPayment(payment), "")

		receipt := must(phone.Receipts()).Get(1)
		if must(phone.Balance(euro)) != 5 || must(phone.Balance(invoice.GoodsTerms())) != 1 || receipt.SaleID != sale.SaleID() || *receipt.GoodsTerms != *ticket {
			t.Errorf("the phone has %v, and the receipt %+v", phone.Vouchers().list, receipt)
		}
		held := phone.Vouchers().Get(0)
		if shown := must(c.Verify(issuer, must(phone.ExportVoucher(held.StateID)))); shown.Serial != held.Serial {
			t.Errorf("%+v verifies as %+v", held, shown)
		}
		direct := must(venue.InvoiceTo(euro, 2, "Bar"))
		invoice = must(ParseInvoice(direct.Invoice()))
		payment = must(phone.Sign(invoice))
		want(direct.Collect(payment), "")
		pass := must(venue.wallet.GrantPass(t.Context(), must(phone.PassRequest(payment)), func(voucher.Value, string) bool { return true }))
		list := t.TempDir()
		want(second(c.Admit(pass, issuer, "Bar", list, nil)), "[failed]")
		want(second(c.Admit(pass, issuer, "Bar", list, event(*ticket))), "[foreign]")
		want(second(c.Admit(pass, issuer, "Bar", list, event(*euro))), "")
		if must(phone.Sync()); invoice.Account() != "Bar" || must(phone.Balance(euro)) != 3 || !phone.UpToDate() {
			t.Errorf("after paying %q the phone has %v", invoice.Account(), phone.Vouchers().list)
		}
		want(phone.Redeem(euro, "Alice"), "")
		want(second(phone.Offer(euro, 1, ticket, 1)), "[funds]")
		want(second(phone.Invoice(euro, -1)), "[malformed]")
		want(second(phone.Invoice(nil, 1)), "[failed]")
		want(second(phone.Sign(nil)), "[failed]")
		want(second(c.OpenWallet(seed[1:], store, nil)), "[malformed]")
	})
}
