// Command voucher-go issues vouchers, pays with several and gives change, cuts a history
// short, restores a wallet from its backup, and tries to spend a voucher twice.
//
//	go run ./examples/voucher-go net/network.json
package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"log"
	"os"
	"path/filepath"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Print("usage: voucher-go NETWORK_FILE")
		os.Exit(2)
	}
	network, err := proof.LoadNetwork(os.Args[1])
	if err == nil {
		err = run(context.Background(), network, log.New(os.Stdout, "", 0))
	}
	if err != nil {
		log.Fatal(err)
	}
}

// town is a cafe that issues vouchers, and its customers.
type town struct {
	cafe, alice, bob, carol *Wallet
	dir                     string
	out                     *log.Logger
}

func newTown(network *proof.Network, c *client.Client, dir string, out *log.Logger) *town {
	mint := Mint{Network: network, Client: c}
	wallet := func(name string) *Wallet {
		_, key, _ := ed25519.GenerateKey(nil) // the system's randomness does not fail
		return NewWallet(mint, key, filepath.Join(dir, name))
	}
	cafe := wallet("the cafe")
	cafe.Issuer, mint.Issuer = cafe.Owner(), cafe.Owner()
	return &town{cafe, wallet("Alice"), wallet("Bob"), wallet("Carol"), dir, out}
}

func run(ctx context.Context, network *proof.Network, out *log.Logger) error {
	dir, err := os.MkdirTemp("", "wallets")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	// Keep this folder as long as the wallets. It tells a refusal from a spend that may have got through, and has the newest round.
	sent := client.Folder(filepath.Join(dir, "sent"))
	c, err := client.New(network, client.Options{Token: os.Getenv("KEELSTONE_TOKEN"), Sent: sent})
	if err != nil {
		return err
	}
	defer c.Close()
	t := newTown(network, c, dir, out)
	for _, scene := range []func() error{
		func() error { return t.issue(ctx, t.alice, 5) },
		func() error { return t.issue(ctx, t.alice, 3) },
		func() error { return t.alice.BackUp(filepath.Join(dir, "old backup")) },
		func() error { return t.pay(ctx, t.alice, t.bob, 7) },
		func() error { return t.pay(ctx, t.bob, t.carol, 6) },
		func() error { return t.renew(ctx, t.carol) },
		func() error { return t.losePhone(ctx) },
		func() error { return t.spendTwice(ctx) },
	} {
		if err := scene(); err != nil {
			return err
		}
	}
	return nil
}

func name(w *Wallet) string { return filepath.Base(w.path) }

func (t *town) issue(ctx context.Context, to *Wallet, amount uint64) error {
	invoice, err := to.Invoice(ctx, amount)
	if err != nil {
		return err
	}
	v, err := t.cafe.Issue(ctx, rand.Text(), invoice.Output)
	if err != nil {
		return err
	}
	t.out.Printf("The cafe issues %s a voucher of %d", name(to), v.Amount)
	return to.Receive(invoice, []Voucher{v})
}

func (t *town) pay(ctx context.Context, from, to *Wallet, price uint64) error {
	invoice, err := to.Invoice(ctx, price)
	if err != nil {
		return err
	}
	vouchers, err := from.Pay(ctx, invoice)
	if err != nil {
		return err
	}
	t.out.Printf("%s pays %s %d, and keeps %d. Vouchers: %d", name(from), name(to), price, from.Balance(), len(vouchers))
	return to.Receive(invoice, vouchers) // needs only the network file and the issuer's key
}

func (t *town) renew(ctx context.Context, w *Wallet) error {
	invoice, err := w.Invoice(ctx, w.Balance())
	if err != nil {
		return err
	}
	old, err := w.Surrender(ctx, invoice)
	if err != nil {
		return err
	}
	v, err := t.cafe.Renew(ctx, old)
	if err != nil {
		return err
	}
	t.out.Printf("%s trades %d vouchers for one of %d, which cuts a history of %d transfers to %d", name(w), len(old), v.Amount, len(old[0].Transfers), len(v.Transfers))
	return w.Receive(invoice, []Voucher{v})
}

func (t *town) losePhone(ctx context.Context) error {
	backup := filepath.Join(t.dir, "Carol's backup")
	if err := t.carol.BackUp(backup); err != nil {
		return err
	}
	restored, err := OpenWallet(t.carol.Mint, backup)
	if err != nil {
		return err
	}
	return t.pay(ctx, restored, t.cafe, 4)
}

// spendTwice uses Alice's old copies, which still check offline. Only the network knows that she has spent them.
func (t *town) spendTwice(ctx context.Context) error {
	stale, err := OpenWallet(t.alice.Mint, filepath.Join(t.dir, "old backup"))
	if err != nil {
		return err
	}
	if err := t.pay(ctx, stale, t.cafe, 5); !errors.Is(err, ErrConflict) {
		return errors.Join(errors.New("expected a conflict"), err)
	}
	t.out.Print("Alice pays again from an old backup: conflict")
	return nil
}
