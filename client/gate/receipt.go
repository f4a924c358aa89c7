package gate

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// receipts has the payload of each receipt that this process has sent and not acted on, by its
// scan's name. It is never stored: no copy of a disk may claim a receipt.
var receipts sync.Map

// A scan that finds another finishing the same record looks this often, and this many times, for it to be done.
const (
	lookEvery = 50 * time.Millisecond
	looks     = 100
)

// finish decides a scan whose ticket is bound to the record of this name.
func (g Gate) finish(ctx context.Context, scans Secrets, name string, ticket client.Result) (Decision, error) {
	secret, found, err := scans.Secret(name)
	if err != nil {
		return Decision{Result: ticket}, err
	}
	if !found {
		return decided(Used, ticket), nil
	}
	send := g.Client.Spend
	if ticket.Outcome == client.Certified {
		send = g.Client.Submit // this very scan bound the ticket, so its record is no old copy
	}
	var fresh proof.Hash
	rand.Read(fresh[:])
	payload, _ := receipts.LoadOrStore(name, fresh)
	key, source := receiptState(name, secret, ticket.StateID)
	receipt, err := send(ctx, proof.SignSpend(g.Client.Network().ID, key, source, payload.(proof.Hash)))
	switch receipt.Outcome {
	case client.Accepted, client.Certified:
		first, err := scans.Take(name)
		if err != nil {
			return Decision{Result: ticket}, err
		}
		receipts.Delete(name)
		if first {
			return decided(Admit, ticket), nil
		}
	case client.Conflict:
		receipts.Delete(name)
	default:
		return Decision{Result: receipt}, err
	}
	return awaitOther(ctx, scans, name, ticket)
}

// receiptState returns the key and source of a scan's receipt. The secret keeps a gateway, which sees all
// else, from spending it first. Its ID begins as the ticket's does, so a scan needs only one shard to be up.
func receiptState(name string, secret []byte, ticket proof.Hash) (ed25519.PrivateKey, proof.Hash) {
	seed := sha256.Sum256(slices.Concat([]byte("keelstone/receipt1"), []byte(name), secret))
	key := ed25519.NewKeyFromSeed(seed[:])
	owner, source := proof.PublicKey(key.Public().(ed25519.PublicKey)).Owner(), ticket
	for owner.StateID(source)[0] != ticket[0] {
		source = sha256.Sum256(source[:])
	}
	return key, source
}

// awaitOther decides a scan that another was ahead of. If the record stays, that one died, or the record is a copy.
func awaitOther(ctx context.Context, scans Secrets, name string, ticket client.Result) (Decision, error) {
	for range looks {
		if _, found, err := scans.Secret(name); err != nil {
			return Decision{Result: ticket}, err
		} else if !found {
			return decided(Used, ticket), nil
		}
		select {
		case <-time.After(lookEvery):
		case <-ctx.Done():
			return decided(Doubtful, ticket), nil
		}
	}
	return decided(Doubtful, ticket), nil
}
