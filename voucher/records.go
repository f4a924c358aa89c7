package voucher

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/proof"
)

// The first letter of a record's name is its kind.
const (
	heldRecord    = "v" // a voucher
	openRecord    = "o" // a payment whose deal is not settled: the outbox
	paidRecord    = "p" // a payment whose deal committed
	abortedRecord = "a" // a payment whose deal aborted
	issuedRecord  = "i" // a value, and the serials that were issued with it
)

const (
	tagSize    = 16 // bytes of a keyed hash in a record's name
	storeCalls = 16 // made at once, so that a payment with many vouchers waits for few round trips
)

// records are a wallet's account in a Store, which sees neither their contents nor any state ID.
//
// A name follows from the contents, and two records of one name mean the same. So the
// copies of a wallet can share an account with no lock, and never overwrite each other's work.
type records struct {
	keys    keys
	store   Store
	account string
	cipher  cipher.AEAD
}

func newRecords(k keys, store Store) records {
	block, _ := aes.NewCipher(k.derive("records", nil)) // 32 bytes are a valid key
	aead, _ := cipher.NewGCMWithRandomNonce(block)      // and AES a valid block
	return records{k, store, hex.EncodeToString(k.derive("account", nil)), aead}
}

func (r records) tag(data []byte) string {
	return hex.EncodeToString(r.keys.derive("name", data)[:tagSize])
}

func (r records) voucherName(id proof.Hash) string { return heldRecord + r.tag(id[:]) }

func (r records) billTag(b *bill) string { return r.tag(b.append(nil)) }

// paymentName starts with the bill's tag, so that the names alone say whether an invoice was paid.
func (r records) paymentName(kind string, p *payment) string {
	payload := p.deal.payload()
	return kind + r.billTag(&p.bill) + r.tag(payload[:])
}

// billTagIn returns the bill's tag from a payment's name.
func billTagIn(name string) string { return name[1:min(len(name), 1+2*tagSize)] }

func (r records) list(ctx context.Context) (byKind map[string][]string, err error) {
	names, err := r.store.List(ctx, r.account)
	if err != nil {
		return nil, fmt.Errorf("list the wallet's records: %w", err)
	}
	byKind = map[string][]string{}
	for _, name := range names {
		if isName(name) {
			byKind[name[:1]] = append(byKind[name[:1]], name)
		}
	}
	return byKind, nil
}

// get returns nil for a record that is not there.
func (r records) get(ctx context.Context, name string) ([]byte, error) {
	data, err := r.store.Get(ctx, r.account, name)
	if err == nil && data != nil {
		data, err = r.cipher.Open(nil, nil, data, []byte(name))
	}
	if err != nil {
		return nil, fmt.Errorf("read the record %s: %w", name, err)
	}
	return data, nil
}

func (r records) put(ctx context.Context, name string, data []byte) error {
	if err := r.store.Put(ctx, r.account, name, r.cipher.Seal(nil, nil, data, []byte(name))); err != nil {
		return fmt.Errorf("store a record: %w", err)
	}
	return nil
}

func (r records) delete(ctx context.Context, name string) error {
	if err := r.store.Delete(ctx, r.account, name); err != nil {
		return fmt.Errorf("delete a record: %w", err)
	}
	return nil
}

// load reads and parses records. It leaves out those that are gone, as a copy of the wallet may just have deleted some.
func load[T any](ctx context.Context, r records, names []string, parse func([]byte) (*T, error)) ([]*T, error) {
	parsed := make([]*T, len(names))
	err := each(ctx, names, func(i int, name string) error {
		data, err := r.get(ctx, name)
		if data != nil {
			parsed[i], err = parse(data)
		}
		return err
	})
	return slices.DeleteFunc(parsed, func(p *T) bool { return p == nil }), err
}

// each does something for every item, several at once, until one fails.
func each[T any](ctx context.Context, items []T, do func(int, T) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(storeCalls)
	for i, item := range items {
		group.Go(func() error {
			if err := running.Err(); err != nil {
				return err
			}
			return do(i, item)
		})
	}
	return group.Wait()
}
