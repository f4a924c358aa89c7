package voucher

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"fmt"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// The first letter of a record's name is its kind.
const (
	heldRecord    = "v" // a voucher
	unsureRecord  = "u" // before a voucher's name: it has left the store, and may be spent
	openRecord    = "o" // a payment whose deal is not settled: the outbox
	paidRecord    = "p" // a payment whose deal committed
	abortedRecord = "a" // a payment whose deal aborted, or in a till one that came too late for its account
	issuedRecord  = "i" // a value, and the serials that were issued with it
	linksRecord   = "l" // a batch of links
	packRecord    = "f" // many markers of forgotten receipts
	signedRecord  = "s" // before a bill's tag, that a device has signed a payment of it
	doneRecord    = "d" // before a receipt's name, that it is forgotten; before a batch's, that all its vouchers were made
)

const (
	tagSize    = 16 // bytes of a keyed hash in a record's name
	tagDigits  = 2 * tagSize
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

	fullPacks *sync.Map // the markers in each, by its name
}

func newRecords(k keys, store Store) records {
	block, _ := aes.NewCipher(k.derive("records", nil)) // 32 bytes are a valid key
	aead, _ := cipher.NewGCMWithRandomNonce(block)      // and AES a valid block
	return records{k, store, hex.EncodeToString(k.derive("account", nil)), aead, new(sync.Map)}
}

// in returns the same account in another store.
func (r records) in(store Store) records {
	r.store = store
	return r
}

func (r records) tag(data []byte) string {
	return hex.EncodeToString(r.keys.derive("name", data)[:tagSize])
}

// voucherName ends with the length of a history that starts at a restatement, as one state can have several of those.
func (r records) voucherName(h *history) string {
	name := heldRecord + r.tag(h.id[:])
	if h.first.origin.IsZero() {
		return name
	}
	return fmt.Sprintf("%s%03d", name, h.cost)
}

// voucherIn returns the voucher's name in that of a held or an unsure record.
func voucherIn(name string) string { return strings.TrimPrefix(name, unsureRecord) }

// isShorter compares two names of one voucher, by the histories that they stand for.
func isShorter(name, than string) bool {
	return len(name) > len(than) || len(name) == len(than) && name < than
}

func (r records) billTag(b *bill) string { return r.tag(b.append(nil)) }

// paymentName starts with the bill's tag, so that the names alone say whether an invoice was paid.
func (r records) paymentName(kind string, p *payment) string {
	return kind + r.billTag(&p.bill) + r.dealTag(p)
}

func (r records) dealTag(p *payment) string {
	payload := p.deal.payload()
	return r.tag(payload[:])
}

// part returns a name's tag at some place, or as much of it as is there.
func part(name string, place int) string {
	return name[min(len(name), 1+place*tagDigits):min(len(name), 1+(place+1)*tagDigits)]
}

// tagIn returns the state's tag from a voucher's name, or the bill's from a payment's.
func tagIn(name string) string { return part(name, 0) }

func dealTagIn(name string) string { return part(name, 1) }

// receiptsOf returns the two names that the receipt of an open record can have.
func receiptsOf(open string) []string {
	tags := tagIn(open) + dealTagIn(open)
	return []string{paidRecord + tags, abortedRecord + tags}
}

// receiptIn returns the name of the receipt that a record is, or marks as forgotten.
func receiptIn(name string) (receipt string, ok bool) {
	receipt = strings.TrimPrefix(name, doneRecord)
	return receipt, strings.HasPrefix(receipt, paidRecord) || strings.HasPrefix(receipt, abortedRecord)
}

// isMarker reports whether a record's name is all that it has to say.
func isMarker(name string) bool { return name[:1] == doneRecord || name[:1] == signedRecord }

// roles are the parties to a deal whose keys a copy of the wallet has. Two copies with chips of their own can pay each
// other through one account, and neither can keep the other's outputs. So each party has its own open record.
type roles struct{ payer, payee bool }

// The last letter of an open record's name. Earlier releases wrote one record for both, with no such letter.
const payerSuffix, payeeSuffix = "r", "e"

func (r roles) mayDelete(open string) bool {
	suffix := part(open, 2)
	return r.payer && suffix != payeeSuffix || r.payee && suffix != payerSuffix
}

func (r records) list(ctx context.Context) (map[string]bool, error) {
	listed, err := r.store.List(ctx, r.account)
	if err != nil {
		return nil, fmt.Errorf("list the wallet's records: %w", err)
	}
	names := make(map[string]bool, len(listed))
	for _, name := range listed {
		if isName(name) {
			names[name] = true
		}
	}
	return names, nil
}

// get returns nil for a record that is not there.
func (r records) get(ctx context.Context, name string) ([]byte, error) {
	data, err := r.store.Get(ctx, r.account, name)
	if err != nil || data == nil {
		return nil, err
	}
	if data, err = r.cipher.Open(nil, nil, data, []byte(name)); err != nil {
		return nil, ErrDamaged
	}
	return data, nil
}

// markDone writes the marker of a receipt or a batch.
func (r records) markDone(ctx context.Context, name string) error {
	return r.put(ctx, doneRecord+name, []byte{version})
}

func (r records) put(ctx context.Context, name string, data []byte) error {
	if err := r.store.Put(ctx, r.account, name, r.cipher.Seal(nil, nil, data, []byte(name))); err != nil {
		return fmt.Errorf("store a record: %w", err)
	}
	return nil
}

func (r records) delete(ctx context.Context, names ...string) error {
	return each(ctx, names, func(_ int, name string) error {
		if err := r.store.Delete(ctx, r.account, name); err != nil {
			return fmt.Errorf("delete a record: %w", err)
		}
		return nil
	})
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
