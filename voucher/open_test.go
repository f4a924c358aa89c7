package voucher

import (
	"testing"

	"keelstone.example/keelstone/test/known"
)

func TestOpenADamagedRecordCostsOnlyItsVoucher(t *testing.T) {
	known.Skip(t)
	config, ctx := offline(t, Folder(t.TempDir())), t.Context()
	w := must(Open(ctx, config))
	terms := Terms{Issuer: w.Issuer()}
	must(w.Issue(ctx, terms.Of(5), 2))
	want(t, config.Store.Put(ctx, w.records.account, w.records.voucherName(w.Vouchers()[0].ID), []byte("damaged")), nil)
	if again, err := Open(ctx, config); again == nil || again.Balance(terms) != 5 {
		t.Errorf("the sound voucher is out of reach: %v", err)
	}
}
