package voucher

import (
	"context"
	"sync"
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

// raced is a store in which something happens just before the first read of an open record, and something else just after it.
type raced struct {
	Store
	once          sync.Once
	before, after func()
}

func (s *raced) Get(ctx context.Context, account, name string) ([]byte, error) {
	first := false
	if name[:1] == openRecord {
		s.once.Do(func() { first = true })
	}
	if first {
		s.before()
		defer s.after()
	}
	return s.Store.Get(ctx, account, name)
}

// The phone deletes a forgotten deal's open record from the backup, and the tablet, which has no key to the deal, gives it back.
func TestOpenSyncWithPassesWhileOtherDevicesDeleteAndRestoreARecord(t *testing.T) {
	known.Skip(t)
	inTown(t, func(n *town) {
		phone, backup := n.withChip(n.wallet(), "phone"), newMemory()
		backUp := func(w *Wallet) func() {
			return func() {
				if _, err := w.SyncWith(n.ctx, backup); err != nil {
					n.Error(err)
				}
			}
		}
		n.fund(phone, n.euro.Of(10))
		payment := n.sign(phone, must(n.wallet().Invoice(n.ctx, n.euro.Of(3))))
		backUp(phone)()
		tablet := n.restore(phone, backup)
		want(n, phone.Submit(n.ctx, payment), nil)
		backUp(phone)()
		want(n, phone.Forget(n.ctx, must(phone.Receipts(n.ctx))...), nil)
		backUp(phone)()
		backUp(tablet)()

		laptop := n.reopen(phone, newMemory())
		if _, err := laptop.SyncWith(n.ctx, &raced{Store: backup, before: backUp(phone), after: backUp(tablet)}); err != nil {
			n.Errorf("with sound stores, SyncWith failed: %v", err)
		}
		backUp(laptop)()
	}, "--shards", "1", "--replicas", "1")
}
