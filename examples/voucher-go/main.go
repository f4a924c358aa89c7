// Command voucher-go issues a voucher, hands it through three owners, checks its
// history offline, and tries to spend it twice.
//
//	go run ./examples/voucher-go net/network.json
package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"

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

type person struct {
	name string
	key  ed25519.PrivateKey
}

func newPerson(name string) person {
	_, key, _ := ed25519.GenerateKey(nil) // the system's randomness does not fail
	return person{name, key}
}

func run(ctx context.Context, network *proof.Network, out *log.Logger) error {
	c, err := client.New(network, client.Options{Token: os.Getenv("KEELSTONE_TOKEN")})
	if err != nil {
		return err
	}
	defer c.Close()
	cafe, alice, bob, carol := newPerson("The cafe"), newPerson("Alice"), newPerson("Bob"), newPerson("Carol")
	wallet := Wallet{network, c, publicKey(cafe.key)}
	hand := func(v Voucher, from, to person, expected client.Outcome) (Voucher, error) {
		v, result, err := wallet.Transfer(ctx, v, from.key, publicKey(to.key))
		if err != nil {
			return v, err
		}
		out.Printf("%s hands it to %s: %v", from.name, to.name, result.Outcome)
		if result.Outcome != expected {
			return v, fmt.Errorf("expected %v: %s", expected, result.Reason)
		}
		return v, nil
	}

	alices, err := hand(Voucher{Terms: "One coffee, serial " + rand.Text()}, cafe, alice, client.Certified)
	if err != nil {
		return err
	}
	bobs, err := hand(alices, alice, bob, client.Certified)
	if err != nil {
		return err
	}
	carols, err := hand(bobs, bob, carol, client.Certified)
	if err != nil {
		return err
	}

	// Carol needs only the network file and the issuer's key.
	holding, err := carols.Check(proof.NewVerifier(network), wallet.Issuer)
	if err != nil {
		return err
	}
	if holding.Owner != publicKey(carol.key) {
		return errors.New("the voucher is not Carol's")
	}
	out.Printf("Offline, its %d transfers lead from the cafe to Carol", len(carols.Transfers))

	// Alice's old copy still checks offline. Only the network knows that she has spent it.
	if _, err := hand(alices, alice, newPerson("Mallory"), client.Conflict); err != nil {
		return err
	}
	state, err := c.Lookup(ctx, holding.ID(), 0)
	if err != nil {
		return err
	}
	out.Printf("Carol's is %v", state.Outcome)
	return nil
}
