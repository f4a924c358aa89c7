package voucher

import (
	"context"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
)

// Scenes of TestWallets in which an output exists, and the wallet that can spend it might never hear of it.

func aDeclinedPaymentIsNotLost(n *town) {
	alice, shop := n.wallet(n.euro.Of(5)), n.wallet()
	sale := must(shop.Invoice(n.ctx, n.euro.Of(5)))
	sale.Cancel()
	payment := n.sign(alice, sale)
	want(n, sale.Collect(n.ctx, payment), ErrClosed)
	want(n, alice.Submit(n.ctx, payment), nil)
	n.settled(n.reopen(shop, shop.records.store), n.euro.Of(5))
}

func aLostChipTakesNoRefundWithIt(n *town) {
	alice, shop := n.wallet(n.euro.Of(20), n.euro.Of(10)), n.wallet()
	config := Config{Client: n.client, Seed: alice.seed, Store: alice.records.store, Chip: chaintest.P256Key("lost")}
	phone, stale := must(Open(n.ctx, config)), must(Open(n.ctx, config))
	small, large := must(shop.Invoice(n.ctx, n.euro.Of(6))), must(shop.Invoice(n.ctx, n.euro.Of(30)))
	want(n, small.Collect(n.ctx, n.sign(phone, small)), nil)
	want(n, large.Collect(n.ctx, n.sign(stale, large)), ErrAborted)
	n.settled(n.reopen(alice, config.Store), n.euro.Of(20))
	n.settled(must(Open(n.ctx, config)), n.euro.Of(24)) // the chip turns up, and its change was left to it
}

// interrupted is a store whose listings each wait for something else to happen first.
type interrupted struct {
	Store
	by []func()
}

func (s *interrupted) List(ctx context.Context, account string) ([]string, error) {
	if len(s.by) > 0 {
		s.by[0]()
		s.by = s.by[1:]
	}
	return s.Store.List(ctx, account)
}

func aDealThatSettlesDuringABackupIsInIt(n *town) {
	alice := n.wallet(n.euro.Of(10))
	payment := n.sign(alice, must(n.wallet().Invoice(n.ctx, n.euro.Of(3))))
	backup := &interrupted{newMemory(), []func(){func() {}, func() { want(n, alice.Submit(n.ctx, payment), nil) }}}
	must(alice.SyncWith(n.ctx, backup))
	n.settled(n.reopen(alice, backup), n.euro.Of(7))
}

// watched is a store that shows each write to a test.
type watched struct {
	Store
	sees func(name string)
}

func (s watched) Put(ctx context.Context, account, name string, data []byte) error {
	s.sees(name)
	return s.Store.Put(ctx, account, name, data)
}

// A device with no key to a deal never deletes its open record, and gives it back to the backup.
func TestAnOldOpenRecordBringsNoSpentChangeBack(t *testing.T) {
	inTown(t, func(n *town) {
		alice, shop, backup := n.wallet(n.euro.Of(1000)), n.wallet(), newMemory()
		sale := must(shop.Invoice(n.ctx, n.euro.Of(100)))
		payment := n.sign(alice, sale)
		must(alice.SyncWith(n.ctx, backup))
		backup.lose(heldRecord, paidRecord)
		want(n, sale.Collect(n.ctx, payment), nil)
		want(n, alice.Await(n.ctx, payment), nil)
		n.pay(alice, shop, n.euro.Of(900))
		must(alice.Sync(n.ctx))
		want(n, alice.Forget(n.ctx, must(alice.Receipts(n.ctx))...), nil)
		restarted := n.reopen(alice, watched{storeOf(alice), func(name string) {
			if name[:1] == heldRecord {
				n.Error("a spent voucher is stored again")
			}
		}})
		must(restarted.SyncWith(n.ctx, backup))
	})
}
