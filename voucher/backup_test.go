package voucher

import (
	"bytes"
	"context"
	"sync"
	"testing"
)

func TestABackupAndTheBooksMissNothing(t *testing.T) {
	inTown(t, sideBySide(unknownRecordsAreCopied, aTallyHasEveryBatchInItsStore, aForgottenBillLeavesOneMarker), "--shards", "1", "--replicas", "1")
}

func unknownRecordsAreCopied(n *town) {
	w, backup, contents := n.wallet(), newMemory(), []byte("of a later release")
	want(n, w.records.put(n.ctx, "z1", contents), nil)
	must(w.SyncWith(n.ctx, backup))
	if got := must(n.restore(w, backup).records.get(n.ctx, "z1")); !bytes.Equal(got, contents) {
		n.Errorf("a record of an unknown kind is restored as %q", got)
	}
}

// An office keeps its books on the store that another device backs up to, and then dies writing to.
func aTallyHasEveryBatchInItsStore(n *town) {
	server := newMemory()
	office := n.reopen(n.issuer, server)
	hasAll := func() {
		n.Helper()
		if left, batches := must(office.Tally(n.ctx, n.euro, nil)).Unredeemed, server.named(linksRecord); len(left) != len(batches) {
			n.Errorf("the tally has %d links, and the store %d", len(left), len(batches))
		}
	}
	hasAll()
	must(n.issuer.IssueLinks(n.ctx, "backed up", n.euro.Of(1), 1))
	must(n.issuer.SyncWith(n.ctx, server))
	hasAll()
	dying := newLife(n.ctx, server)
	dying.fuse.Store(2) // just after its first write
	if second(n.reopen(n.issuer, dying).IssueLinks(n.ctx, "cut short", n.euro.Of(1), 1)) == nil {
		n.Error("the device has not died")
	}
	hasAll()
}

func aForgottenBillLeavesOneMarker(n *town) {
	phone, backup := n.wallet(n.euro.Of(5)), newMemory()
	n.pay(phone, n.wallet(), n.euro.Of(5))
	if must(phone.SyncWith(n.ctx, backup)); len(backup.named(signedRecord)) != 1 {
		n.Error("the backup does not show that the bill was signed")
	}
	want(n, phone.Forget(n.ctx, must(phone.Receipts(n.ctx))...), nil)
	must(phone.SyncWith(n.ctx, backup))
	if left := append(storeOf(phone).named(signedRecord), backup.named(signedRecord)...); len(left) > 0 {
		n.Errorf("a forgotten bill has left %v", left)
	}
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
func TestSyncWithPassesWhileOtherDevicesDeleteAndRestoreARecord(t *testing.T) {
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
