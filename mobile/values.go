package mobile

import (
	"fmt"

	"keelstone.example/keelstone/voucher"
)

// Terms say what kind of voucher one is.
type Terms struct {
	Issuer string // its key, in hex digits
	Text   string
	Lapses int64 // in Unix seconds, or 0 for never
}

// NewTerms is the constructor of Terms.
func NewTerms(issuer, text string, lapses int64) *Terms { return &Terms{issuer, text, lapses} }

func termsOf(v voucher.Value) *Terms {
	if v.Amount == 0 {
		return nil
	}
	return &Terms{v.Issuer.String(), v.Text, v.Lapses}
}

func (t *Terms) parse() (terms voucher.Terms, err error) {
	if t == nil {
		return terms, errNull
	}
	terms.Text, terms.Lapses = t.Text, t.Lapses
	if err := terms.Issuer.UnmarshalText([]byte(t.Issuer)); err != nil {
		return terms, labelled(fmt.Errorf("%w: the issuer: %w", voucher.ErrMalformed, err))
	}
	return terms, nil
}

// Voucher describes one voucher.
type Voucher struct {
	Terms           *Terms
	Amount          int64
	Serial, StateID string
	History         int
	Locked          bool
}

func describe(v voucher.Voucher) *Voucher {
	return &Voucher{termsOf(v.Value), int64(v.Amount), v.Serial.String(), v.ID.String(), v.History, v.Locked}
}

// Receipt is a wallet's record of a deal that has ended. GoodsTerms is null unless it was a swap.
type Receipt struct {
	SaleID                 string
	PriceTerms, GoodsTerms *Terms
	Price, Goods           int64
	Incoming, Paid         bool
	RedeemedFor            string
	Payment                []byte

	receipt voucher.Receipt
}

func describeReceipt(r voucher.Receipt) *Receipt {
	return &Receipt{r.Sale, termsOf(r.Price), termsOf(r.Goods), int64(r.Price.Amount), int64(r.Goods.Amount), r.Incoming, r.Paid, r.RedeemedFor, r.Payment, r}
}

// Vouchers is a list, since gobind carries no slices but those of bytes.
type Vouchers struct{ list []voucher.Voucher }

// Count returns the list's length.
func (l *Vouchers) Count() int { return len(l.list) }

// Get returns one voucher, or null past the end.
func (l *Vouchers) Get(i int) *Voucher { return item(l.list, i, describe) }

// Receipts is a list.
type Receipts struct{ list []voucher.Receipt }

// Count returns the list's length.
func (l *Receipts) Count() int { return len(l.list) }

// Get returns one receipt, or null past the end.
func (l *Receipts) Get(i int) *Receipt { return item(l.list, i, describeReceipt) }

func item[T, Bound any](list []T, i int, bind func(T) *Bound) *Bound {
	if i < 0 || i >= len(list) {
		return nil
	}
	return bind(list[i])
}

// Invoice asks for one payment. Show its price and goods before you sign it.
type Invoice struct{ invoice voucher.Invoice }

// ParseInvoice reads what a till shows.
func ParseInvoice(data []byte) (*Invoice, error) {
	i, err := voucher.ParseInvoice(data)
	if err != nil {
		return nil, labelled(err)
	}
	return &Invoice{*i}, nil
}

// Price returns the amount that the payer gives.
func (i *Invoice) Price() int64 { return int64(i.invoice.Price().Amount) }

// PriceTerms returns the terms of the price.
func (i *Invoice) PriceTerms() *Terms { return termsOf(i.invoice.Price()) }

// Account returns the account with the issuer that the invoice is to, or "" if it is to a wallet.
func (i *Invoice) Account() string { return i.invoice.Account() }

// Goods returns the amount that the payer gets in a swap.
func (i *Invoice) Goods() int64 { return int64(i.invoice.Goods().Amount) }

// GoodsTerms returns the terms of the goods, or null if this is no swap.
func (i *Invoice) GoodsTerms() *Terms { return termsOf(i.invoice.Goods()) }
