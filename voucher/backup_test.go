package voucher

import (
	"bytes"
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
