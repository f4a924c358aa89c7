package voucher

import (
	"testing"

	"keelstone.example/keelstone/test/known"
)

func TestOpenOneSpentVoucherCannotFillATillsStore(t *testing.T) {
	known.Skip(t)
	inTown(t, func(n *town) {
		cheat, till := n.wallet(n.euro.Of(5)), n.wallet()
		spent := firstVoucher(cheat)
		n.pay(cheat, n.wallet(), spent.Value)
		sale := must(till.Invoice(n.ctx, spent.Value))
		for i := range 10 {
			want(n, sale.Collect(n.ctx, forge(n.withChip(cheat, string(rune('a'+i))), sale.invoice.bill, spent).encode()), ErrAborted)
		}
		if count := len(storeOf(till).records); count >= 10 {
			n.Errorf("one sale has left %d records, at no cost to the payer", count)
		}
	})
}
