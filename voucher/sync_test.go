package voucher

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
)

func TestMemoryStoreAndBackupComeToAgree(t *testing.T) {
	inTown(t, sideBySide(
		aPhoneThatLosesItsFolderWipesNoBackup, aBackupThatMissesReadsKeepsItsVouchers, aSecondDeviceDropsWhatTheFirstSpent,
		aBackupBringsNoSpentVoucherBack, redeemedTakingsAreNotCountedAgain, whatAStoreLostIsWrittenAgain,
		aRestoredTillHasItsReports, aRestatementReachesEveryCopy, anOldPhoneLeavesTheNewOneItsMoney,
		aDamagedRecordCostsOnlyItself, aSoundCopyReplacesADamagedRecord, anUnreadableRecordHoldsUpNoOther,
		aForgottenReceiptStaysForgotten, forgettingLosesNoMoney, anInterruptedIssueIsFinished, anotherChipsVouchersAreBackedUp,
		damageIsFoundBeforeTheRecordIsNeeded, whatALostPhoneSpentIsDropped, noSpentVoucherIsWrittenBack,
		whatAStoreLostIsKeptWithNoGateway, aBackOfficeTellsAChipsSalesFromItsPurchases,
	))
}

// unlisted is a store whose listings are empty, as those of a Folder are once it is gone.
type unlisted struct{ Store }

func (unlisted) List(context.Context, string) ([]string, error) { return nil, nil }

// unread is a store that returns nothing, or an error, for the records whose names start with a prefix.
type unread struct {
	Store
	prefix string
	err    error
}

func (u unread) Get(ctx context.Context, account, name string) ([]byte, error) {
	if strings.HasPrefix(name, u.prefix) {
		return nil, u.err
	}
	return u.Store.Get(ctx, account, name)
}

// backedUp returns a wallet and its backup, which have no receipt from which a voucher could be rebuilt.
func (n *town) backedUp(values ...Value) (*Wallet, *memory) {
	w, server := n.wallet(values...), newMemory()
	storeOf(w).lose(paidRecord)
	must(w.SyncWith(n.ctx, server))
	return w, server
}

func aPhoneThatLosesItsFolderWipesNoBackup(n *town) {
	alice, server := n.backedUp(n.euro.Of(5))
	_, _ = n.reopen(alice, unlisted{newMemory()}).SyncWith(n.ctx, server)
	n.has(n.restore(alice, server), n.euro.Of(5))
}

func aBackupThatMissesReadsKeepsItsVouchers(n *town) {
	alice, server := n.backedUp(n.euro.Of(5))
	phone := n.reopen(alice, newMemory())
	if second(phone.SyncWith(n.ctx, unread{Store: server})) == nil {
		n.Error("a restore that got nothing reports success")
	}
	must(phone.SyncWith(n.ctx, server))
	n.has(phone, n.euro.Of(5))
}

func aSecondDeviceDropsWhatTheFirstSpent(n *town) {
	phone, server := n.backedUp(n.euro.Of(5))
	tablet := n.restore(phone, server)
	n.pay(phone, n.wallet(), n.euro.Of(3))
	want(n, phone.Forget(n.ctx, must(phone.Receipts(n.ctx))...), nil)
	must(phone.SyncWith(n.ctx, server))
	must(tablet.SyncWith(n.ctx, server))
	n.has(tablet, n.euro.Of(2))
	n.has(n.reopen(phone, server), n.euro.Of(2))
}

func aBackupBringsNoSpentVoucherBack(n *town) {
	alice, server := n.backedUp(n.euro.Of(5))
	n.pay(alice, n.wallet(), n.euro.Of(3))
	want(n, alice.Forget(n.ctx, must(alice.Receipts(n.ctx))...), nil)
	offline := n.restart(alice)
	offline.client = n.connect(client.Options{Dial: noSignal})
	_, _ = offline.SyncWith(n.ctx, server)
	n.has(n.restart(alice), n.euro.Of(2))
	n.has(n.restore(alice, server), n.euro.Of(2)) // the change was backed up with no gateway
}

func whatALostPhoneSpentIsDropped(n *town) {
	phone, server := n.backedUp(n.euro.Of(5), n.euro.Of(5))
	tablet := n.restore(phone, server)
	must(tablet.SyncWith(n.ctx, server))
	n.pay(phone, n.wallet(), n.euro.Of(5))
	must(tablet.SyncWith(n.ctx, server))
	n.has(tablet, n.euro.Of(5))
}

func noSpentVoucherIsWrittenBack(n *town) {
	tablet, server := n.backedUp(n.euro.Of(10))
	phone, laptop := n.reopen(tablet, server), n.reopen(tablet, server)
	n.pay(phone, n.wallet(), n.euro.Of(3))
	want(n, phone.Forget(n.ctx, must(phone.Receipts(n.ctx))...), nil)
	laptop.client = n.connect(client.Options{Dial: noSignal})
	tablet.client = laptop.client
	_, _ = laptop.Sync(n.within(time.Second))
	_, _ = tablet.SyncWith(n.within(time.Second), server)
	n.has(n.restart(phone), n.euro.Of(7))
	if n.settled(n.restart(phone), n.euro.Of(7)); len(server.named("u")) > 0 {
		n.Error("a spent voucher's unsure record is still there")
	}
}

func whatAStoreLostIsKeptWithNoGateway(n *town) {
	alice, server := n.wallet(n.euro.Of(5)), newMemory()
	storeOf(alice).lose(heldRecord, paidRecord)
	alice.client = n.connect(client.Options{Dial: noSignal})
	_, _ = alice.Sync(n.within(time.Second))
	_, _ = n.restart(alice).SyncWith(n.within(time.Second), server)
	alice.client = n.client
	n.settled(n.restart(alice), n.euro.Of(5))
	n.has(n.restore(alice, server), n.euro.Of(5))
	if must(alice.SyncWith(n.ctx, server)); len(storeOf(alice).named("u"))+len(server.named("u")) > 0 {
		n.Error("a restored voucher's unsure record is still there")
	}
}

func aBackOfficeTellsAChipsSalesFromItsPurchases(n *town) {
	office, stranger := n.wallet(), n.withChip(n.wallet(n.euro.Of(30), n.euro.Of(20)), "stranger")
	till := n.withChip(office, "till")
	n.pay(stranger, till, n.euro.Of(30))
	n.pay(till, stranger, n.euro.Of(1))
	earlier, sale := n.wallet(n.euro.Of(30)), must(till.Invoice(n.ctx, n.euro.Of(30)))
	want(n, sale.Collect(n.ctx, forge(earlier, sale.invoice.bill, firstVoucher(earlier)).encode()), nil)
	must(till.Redeem(n.ctx, n.euro, "shop"))

	// A stranger pays another, and names the till as the payer.
	b := must(n.wallet().Invoice(n.ctx, n.euro.Of(1))).invoice.bill
	stranger = n.restart(stranger)
	stranger.chip = till.chip
	framed := forge(stranger, b, firstVoucher(stranger))
	want(n, stranger.send(n.ctx, facts{}, framed.spends()), nil)
	want(n, till.Import(n.ctx, framed.encode()), ErrForeign)

	receipts := must(office.Receipts(n.ctx))
	if len(receipts) != 4 || slices.ContainsFunc(receipts, func(r Receipt) bool { return r.Incoming != (r.Price.Amount == 30) }) {
		n.Errorf("the office has %d receipts, or one goes the wrong way", len(receipts))
	}
}

func redeemedTakingsAreNotCountedAgain(n *town) {
	alice, till := n.wallet(n.euro.Of(5)), n.wallet()
	sale, store := must(till.Invoice(n.ctx, n.euro.Of(5))), till.records.store
	payment := n.sign(alice, sale)
	till.records.store = unsure{store, true}
	want(n, sale.Collect(n.ctx, payment), ErrUnsettled)
	till.records.store = store
	want(n, alice.Submit(n.ctx, payment), nil)
	office := n.restart(till)
	n.settled(office, n.euro.Of(5))
	must(office.Redeem(n.ctx, n.euro, "shop"))
	want(n, office.Forget(n.ctx, must(office.Receipts(n.ctx))...), nil)
	want(n, sale.Collect(n.ctx, payment), nil)
	n.settled(till, n.euro.Of(0))
}

func whatAStoreLostIsWrittenAgain(n *town) {
	till := n.wallet()
	payment := n.pay(n.wallet(n.euro.Of(5)), till, n.euro.Of(5))
	for _, mend := range []func() error{
		func() error { return till.Import(n.ctx, payment) },
		func() error { return second(till.Sync(n.ctx)) },
	} {
		storeOf(till).lose(heldRecord, paidRecord)
		want(n, mend(), nil)
		n.has(n.restart(till), n.euro.Of(5))
	}
}

func aRestoredTillHasItsReports(n *town) {
	till, server := n.backedUp(n.euro.Of(5))
	must(till.Redeem(n.ctx, n.euro, "shop"))
	must(till.SyncWith(n.ctx, server))
	if receipts := must(n.restore(till, server).Receipts(n.ctx)); len(receipts) != 1 || receipts[0].RedeemedFor != "shop" {
		n.Errorf("the restored till has %d receipts", len(receipts))
	}
}

func aRestatementReachesEveryCopy(n *town) {
	alice, server := n.backedUp(n.euro.Of(5))
	twin := n.restart(alice)
	want(n, alice.Import(n.ctx, must(n.issuer.Restate(n.ctx, must(alice.Export(n.ctx, alice.Vouchers()[0].ID))))), nil)
	must(twin.SyncWith(n.ctx, server))
	for _, w := range []*Wallet{twin, n.restart(alice), n.restore(alice, server)} {
		if got := w.Vouchers(); len(got) != 1 || got[0].History != 0 || len(server.named(heldRecord)) != 1 {
			n.Errorf("a copy has %+v", got)
		}
	}
}

func (n *town) withChip(w *Wallet, chip string) *Wallet {
	return must(Open(n.ctx, Config{Client: n.client, Seed: w.seed, Store: w.records.store, Chip: chaintest.P256Key(chip)}))
}

func anOldPhoneLeavesTheNewOneItsMoney(n *town) {
	old := n.withChip(n.wallet(), "old")
	n.fund(old, n.euro.Of(5))
	dying := n.withChip(old, "new")
	sale := must(dying.Invoice(n.ctx, n.euro.Of(5)))
	payment := n.sign(old, sale)
	dying.records.store = unsure{dying.records.store, true}
	want(n, sale.Collect(n.ctx, payment), ErrUnsettled)
	want(n, old.Submit(n.ctx, payment), nil)
	want(n, old.Forget(n.ctx, must(old.Receipts(n.ctx))...), nil)
	n.settled(old, n.euro.Of(0))
	n.settled(n.withChip(old, "new"), n.euro.Of(5))
}

func anotherChipsVouchersAreBackedUp(n *town) {
	plain, server := n.wallet(), newMemory()
	phone := n.withChip(plain, "phone")
	n.fund(phone, n.euro.Of(5))
	must(plain.SyncWith(n.ctx, server))
	n.pay(phone, n.wallet(), n.euro.Of(3))
	must(plain.SyncWith(n.ctx, server))
	n.has(n.withChip(n.restore(plain, server), "phone"), n.euro.Of(2))
	n.has(n.withChip(plain, "phone"), n.euro.Of(2))
}

func aDamagedRecordCostsOnlyItself(n *town) {
	alice, server := n.backedUp(n.euro.Of(5), n.euro.Of(5))
	damaged := server.named(heldRecord)[0]
	server.records[damaged] = []byte("damaged")
	phone := n.reopen(alice, newMemory())
	n.fund(phone, n.euro.Of(1))
	if _, err := phone.SyncWith(n.ctx, server); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), damaged) {
		n.Errorf("SyncWith says: %v", err)
	}
	n.has(phone, n.euro.Of(6))
	n.has(n.reopen(alice, server), n.euro.Of(6))
	if string(server.records[damaged]) != "damaged" {
		n.Error("the damaged record was not kept")
	}
}

func aSoundCopyReplacesADamagedRecord(n *town) {
	alice, server := n.backedUp(n.euro.Of(5))
	n.fund(alice, n.euro.Of(2)) // which only its receipt can bring back
	for _, name := range storeOf(alice).named(heldRecord) {
		storeOf(alice).records[name] = []byte("damaged")
	}
	must(n.restart(alice).SyncWith(n.ctx, server))
	n.has(n.restart(alice), n.euro.Of(7))
}

func damageIsFoundBeforeTheRecordIsNeeded(n *town) {
	bank, server := n.issuer, newMemory()
	must(bank.Issue(n.ctx, n.euro.Of(5), 1))
	must(bank.SyncWith(n.ctx, server))
	server.records[server.named(heldRecord)[0]] = []byte("damaged")
	storeOf(bank).records[server.named(issuedRecord)[0]] = []byte("damaged")
	must(n.restart(bank).SyncWith(n.ctx, server))
	n.has(n.reopen(bank, server), n.euro.Of(5))
	want(n, second(bank.Tally(n.ctx, n.euro, nil)), nil)
}

func anUnreadableRecordHoldsUpNoOther(n *town) {
	alice, server := n.backedUp(n.euro.Of(5), n.euro.Of(5))
	phone, failure := n.reopen(alice, newMemory()), errors.New("status 500")
	want(n, second(phone.SyncWith(n.ctx, unread{server, server.named(heldRecord)[0], failure})), failure)
	n.has(phone, n.euro.Of(5))
}

func aForgottenReceiptStaysForgotten(n *town) {
	phone, server := n.wallet(n.euro.Of(5)), newMemory()
	must(phone.SyncWith(n.ctx, server))
	tablet := n.restore(phone, server)
	want(n, phone.Forget(n.ctx, must(phone.Receipts(n.ctx))...), nil)
	for _, w := range []*Wallet{phone, tablet, phone} {
		must(w.SyncWith(n.ctx, server))
		if len(must(w.Receipts(n.ctx)))+len(storeOf(w).named(paidRecord))+len(server.named(paidRecord)) > 0 {
			n.Error("a forgotten receipt is still there")
		}
	}
}

func forgettingLosesNoMoney(n *town) {
	alice := n.wallet(n.euro.Of(5))
	storeOf(alice).lose(heldRecord)
	alice = n.restart(alice)
	want(n, alice.Forget(n.ctx, must(alice.Receipts(n.ctx))...), nil)
	n.settled(n.restart(alice), n.euro.Of(5))
}

func anInterruptedIssueIsFinished(n *town) {
	bank := n.withChip(n.issuer, "bank")
	dying := newLife(n.ctx, bank.records.store)
	dying.fuse.Store(4)
	bank.records.store = dying
	want(n, second(bank.Issue(dying.ctx, n.euro.Of(1), 20)), context.Canceled)
	n.settled(n.issuer, n.euro.Of(0)) // a copy without the chip must not issue the serials a second time
	bank = n.withChip(n.issuer, "bank")
	n.settled(bank, n.euro.Of(20))
	if tally := must(bank.Tally(n.ctx, n.euro, must(bank.Redeem(n.ctx, n.euro, "all")))); len(tally.Unredeemed) > 0 {
		n.Errorf("%d vouchers that nobody has are unredeemed", len(tally.Unredeemed))
	}
}
