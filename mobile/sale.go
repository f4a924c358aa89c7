package mobile

import (
	"cmp"

	"keelstone.example/keelstone/voucher"
)

// Sale is the payee's side of one invoice.
type Sale struct {
	client *Client
	sale   *voucher.Sale
}

// Invoice begins a sale.
func (w *Wallet) Invoice(terms *Terms, price int64) (*Sale, error) {
	parsed, err := terms.parse()
	if err != nil {
		return nil, err
	}
	return w.began(w.wallet.Invoice(w.client.context(), parsed.Of(uint64(price))))
}

// InvoiceTo begins a sale that is paid straight to an account with the issuer. The payment is the report.
func (w *Wallet) InvoiceTo(terms *Terms, price int64, account string) (*Sale, error) {
	parsed, err := terms.parse()
	if err != nil {
		return nil, err
	}
	return w.began(w.wallet.InvoiceTo(w.client.context(), parsed.Of(uint64(price)), account))
}

// Offer begins a swap of this wallet's goods for a price.
func (w *Wallet) Offer(goodsTerms *Terms, goods int64, priceTerms *Terms, price int64) (*Sale, error) {
	given, goodsErr := goodsTerms.parse()
	asked, priceErr := priceTerms.parse()
	if err := cmp.Or(goodsErr, priceErr); err != nil {
		return nil, err
	}
	return w.began(w.wallet.Offer(w.client.context(), given.Of(uint64(goods)), asked.Of(uint64(price))))
}

func (w *Wallet) began(sale *voucher.Sale, err error) (*Sale, error) {
	if err != nil {
		return nil, labelled(err)
	}
	return &Sale{w.client, sale}, nil
}

// SaleID names the sale in both parties' receipts.
func (s *Sale) SaleID() string { return s.sale.ID() }

// Invoice returns what to show the payer.
func (s *Sale) Invoice() []byte { return s.sale.Invoice() }

// Collect checks and submits a payment. Release the goods if it returns with no error, which it does once.
func (s *Sale) Collect(payment []byte) error {
	return labelled(s.sale.Collect(s.client.context(), payment))
}

// Cancel refuses further payments, and frees the vouchers on offer.
func (s *Sale) Cancel() { s.sale.Cancel() }
