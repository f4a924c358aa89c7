package voucher

import (
	"testing"

	"keelstone.example/keelstone/test/known"
)

func TestOpenForgottenDealsLeaveAStoreNoLarger(t *testing.T) {
	known.Skip(t)
	inTown(t, func(n *town) {
		a, b := n.wallet(n.euro.Of(1)), n.wallet()
		recordsAfterATrade := func() int {
			n.pay(a, b, n.euro.Of(1))
			n.pay(b, a, n.euro.Of(1))
			must(a.Sync(n.ctx))
			want(n, a.Forget(n.ctx, must(a.Receipts(n.ctx))...), nil)
			must(a.Sync(n.ctx))
			return len(storeOf(a).records)
		}
		if first, second := recordsAfterATrade(), recordsAfterATrade(); second > first {
			n.Errorf("the store has grown from %d records to %d", first, second)
		}
	})
}
