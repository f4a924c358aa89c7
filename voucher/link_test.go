package voucher

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/proof"
)

func TestLinks(t *testing.T) {
	inTown(t, sideBySide(
		aLinkIsClaimedSpentAndCredited, aRaceForALinkHasOneWinner, aClaimIsFoundAgainWithOnlyTheSeed, unclaimedLinksAreTakenBack,
		aClaimDiesAtEachWrite, aLapsedLinkIsNotClaimed, anAlteredLinkIsRefused, linksOfAnotherStoreAreUnissued, aBatchOfLinksIsBackedUp,
		aWalletListsItsStoreOnlyWhenItMust, aClaimIsFoundAgainOnAPhoneWithAChip, aDamagedBatchCostsOnlyItsOwnReports,
	))
}

func (n *town) links(v Value, count int) (links []*Link) {
	for serial, text := range n.issuer.Links(must(n.issuer.IssueLinks(n.ctx, "order", v, count))) {
		links = append(links, must(ParseLink(text)))
		if l := links[len(links)-1]; l.Serial != serial || l.Value != v {
			n.Fatalf("a link of %v shows %v, and %v", serial, l.Serial, l.Value)
		}
	}
	return links
}

func (n *town) payAccount(from *Wallet, price Value) (report []byte) {
	sale := must(n.wallet().InvoiceTo(n.ctx, price, "shop"))
	report = n.sign(from, sale)
	want(n, sale.Collect(n.ctx, report), nil)
	want(n, from.Await(n.ctx, report), nil)
	return report
}

func aLinkIsClaimedSpentAndCredited(n *town) {
	n.links(n.euro.Of(5), 3)
	links, alice := n.links(n.euro.Of(5), 3), n.wallet() // the same batch again
	want(n, alice.Claim(n.ctx, links[1]), nil)
	n.has(alice, n.euro.Of(5))
	report := n.payAccount(alice, n.euro.Of(2))
	want(n, alice.Claim(n.ctx, links[1]), nil)
	n.has(alice, n.euro.Of(3))
	n.settled(n.restart(alice), n.euro.Of(3))

	tally := must(n.restart(n.issuer).Tally(n.ctx, n.euro, [][]byte{report}))
	if tally.Redeemed["shop"] != 2 || len(tally.Unredeemed) != 3 || tally.Unredeemed[links[1].Serial] != 3 || tally.Unredeemed[links[2].Serial] != 5 {
		n.Errorf("the tally is %+v", tally)
	}
	entries := must(n.issuer.Books(n.ctx, [][]byte{report, []byte("junk"), report}, nil))
	if e := entries[0]; e.Err != nil || e.Amount != 2 || e.Repeat || e.Time.IsZero() || !errors.Is(entries[1].Err, ErrMalformed) || !entries[2].Repeat {
		n.Errorf("the books are %+v", entries)
	}
}

func aRaceForALinkHasOneWinner(n *town) {
	for _, link := range n.links(n.tickets.Of(1), 5) {
		wallets := []*Wallet{n.wallet(), n.wallet(), n.wallet()}
		_, failures := atOnce(wallets, func(w *Wallet) (any, error) { return nil, w.Claim(n.ctx, link) })
		var winners int
		for i, err := range failures {
			if err == nil {
				winners++
				n.settled(wallets[i], n.tickets.Of(1))
			} else {
				want(n, err, ErrClaimed)
				n.settled(wallets[i], n.tickets.Of(0))
			}
		}
		if winners != 1 {
			n.Errorf("a link has %d winners", winners)
		}
	}
}

func aClaimIsFoundAgainWithOnlyTheSeed(n *town) {
	link, alice := n.links(n.euro.Of(5), 1)[0], n.wallet()
	want(n, alice.Claim(n.ctx, link), nil)
	n.outlastInvoices()
	phone := n.reopen(alice, newMemory())
	want(n, phone.Claim(n.ctx, link), nil)
	n.settled(phone, n.euro.Of(5))
	n.payAccount(phone, n.euro.Of(5))
	another := n.reopen(alice, newMemory())
	want(n, another.Claim(n.ctx, link), nil)
	n.has(another, n.euro.Of(0))
}

func aClaimIsFoundAgainOnAPhoneWithAChip(n *town) {
	link, alice := n.links(n.euro.Of(5), 1)[0], n.wallet()
	want(n, alice.Claim(n.ctx, link), nil)
	chip := must(ecdsa.GenerateKey(elliptic.P256(), nil))
	phone := must(Open(n.ctx, Config{Client: n.client, Seed: alice.seed, Store: newMemory(), Chip: chip}))
	want(n, phone.Claim(n.ctx, link), nil)
	n.settled(phone, n.euro.Of(5))
}

func unclaimedLinksAreTakenBack(n *town) {
	links, alice := n.links(n.euro.Of(5), 2), n.wallet()
	want(n, alice.Claim(n.ctx, links[0]), nil)
	forged := *links[1]
	forged.Amount++
	for range 2 {
		outcomes := n.issuer.TakeBack(n.ctx, links[0], &forged, links[1])
		want(n, outcomes[0], ErrClaimed)
		want(n, outcomes[1], ErrCounterfeit)
		want(n, outcomes[2], nil)
	}
	want(n, alice.Claim(n.ctx, links[1]), ErrClaimed)
	n.settled(alice, n.euro.Of(5))
}

func aClaimDiesAtEachWrite(n *town) {
	links := n.links(n.euro.Of(5), 40)
	for fuse, died := int64(1), true; died; fuse++ {
		link, alice := links[fuse], n.wallet()
		life := newLife(n.ctx, alice.records.store)
		life.fuse.Store(fuse)
		_ = n.reopen(alice, life).Claim(life.ctx, link)
		died = life.ctx.Err() != nil
		alice = n.restart(alice)
		must(alice.Sync(n.ctx))
		spent := must(n.client.Lookup(n.ctx, must(voucherOf(link, alice)).id, 0))
		if answerIn(spent).Spent {
			n.has(alice, n.euro.Of(5)) // with no second claim
		}
		want(n, alice.Claim(n.ctx, link), nil)
		n.settled(alice, n.euro.Of(5))
	}
}

func voucherOf(link *Link, w *Wallet) (*history, error) {
	h, _, err := link.open(w.network)
	return h, err
}

func aLapsedLinkIsNotClaimed(n *town) {
	brief := n.tickets
	brief.Lapses = time.Now().Add(time.Minute).Unix()
	links, alice := n.links(brief.Of(1), 2), n.wallet()
	want(n, alice.Claim(n.ctx, links[0]), nil)
	time.Sleep(time.Minute)
	want(n, alice.Claim(n.ctx, links[0]), nil)
	want(n, alice.Claim(n.ctx, links[1]), ErrLapsed)
	n.has(alice, brief.Of(1))
}

func anAlteredLinkIsRefused(n *town) {
	var text string
	for _, text = range n.issuer.Links(must(n.issuer.IssueLinks(n.ctx, "", n.euro.Of(5), 1))) {
		continue
	}
	for _, mailed := range []string{" " + text + "\r\n", text[:70] + "\r\n  " + text[70:], "https://keelstone:8443/claim#" + text, "<" + text + "> " + text} {
		if got, err := ParseLink(mailed); err != nil || *got != *must(ParseLink(text)) {
			n.Errorf("a mailed link gives %v", err)
		}
	}
	for _, other := range n.issuer.Links(must(n.issuer.IssueLinks(n.ctx, "other", n.euro.Of(5), 1))) {
		for _, before := range []string{other, other[:40], other[len(linkScheme):]} {
			want(n, second(ParseLink(before+"\n"+text)), ErrMalformed)
		}
	}
	alice := n.wallet()
	for i := range len(text) - 1 { // the last letter has spare bits
		altered := text[:i] + map[bool]string{true: "B", false: "A"}[text[i] == 'A'] + text[i+1:]
		for _, bad := range []string{altered, text[:i]} {
			link, err := ParseLink(bad)
			if err == nil {
				err = alice.Claim(n.ctx, link)
			}
			if err == nil || errors.Is(err, ErrUnsettled) || strings.Contains(err.Error(), text[len(linkScheme)+6:][:16]) {
				n.Fatalf("a link that is wrong at %d gives %v", i, err)
			}
		}
	}
}

func linksOfAnotherStoreAreUnissued(n *town) {
	honest, alice := n.issuer, n.wallet()
	n.links(n.euro.Of(5), 1)
	n.issuer = n.reopen(honest, newMemory())
	want(n, alice.Claim(n.ctx, n.links(n.euro.Of(5), 2)[0]), nil)
	want(n, second(honest.Check(n.ctx, n.payAccount(alice, n.euro.Of(5)))), ErrUnissued)
}

func aDamagedBatchCostsOnlyItsOwnReports(n *town) {
	alice, store := n.wallet(), storeOf(n.issuer)
	want(n, alice.Claim(n.ctx, n.links(n.euro.Of(5), 1)[0]), nil)
	name := store.named(linksRecord)[0]
	want(n, alice.Claim(n.ctx, n.links(n.tickets.Of(1), 1)[0]), nil)
	coin, ticket := n.payAccount(alice, n.euro.Of(5)), n.payAccount(alice, n.tickets.Of(1))
	sound := must(store.Get(n.ctx, "", name))
	want(n, store.Put(n.ctx, "", name, sound[1:]), nil)

	issuer := n.restart(n.issuer)
	want(n, second(issuer.GrantPass(n.ctx, must(alice.PassRequest(ticket)), anyTicket)), nil)
	entries, err := issuer.Books(n.ctx, [][]byte{coin, ticket}, nil)
	want(n, err, nil)
	if e := entries[0]; !errors.Is(e.Err, ErrDamaged) || !errors.Is(e.Err, ErrUnsettled) || e.Unissued > 0 || entries[1].Amount != 1 {
		n.Errorf("the books are %+v", entries)
	}
	tally, err := issuer.Tally(n.ctx, n.tickets, [][]byte{ticket})
	if want(n, err, ErrDamaged); tally.Redeemed["shop"] != 1 {
		n.Errorf("the tally is %+v", tally)
	}
	want(n, store.Put(n.ctx, "", name, sound), nil)
	if tally = must(issuer.Tally(n.ctx, n.euro, [][]byte{coin})); tally.Redeemed["shop"] != 5 {
		n.Errorf("with the batch put back, the tally is %+v", tally)
	}
}

func aBatchOfLinksIsBackedUp(n *town) {
	server, other := newMemory(), n.reopen(n.issuer, newMemory())
	n.links(n.euro.Of(5), 7)
	must(n.issuer.SyncWith(n.ctx, server))
	twin := n.restart(other)
	must(other.Tally(n.ctx, n.euro, nil))
	must(twin.Tally(n.ctx, n.euro, nil))
	must(other.SyncWith(n.ctx, server))
	for _, w := range []*Wallet{other, twin} {
		if left := must(w.Tally(n.ctx, n.euro, nil)).Unredeemed; len(left) != 7 {
			n.Errorf("%d links are in the restored books", len(left))
		}
	}
}

// listings counts them.
type listings struct {
	Store
	atomic.Int64
}

func (l *listings) List(ctx context.Context, account string) ([]string, error) {
	l.Add(1)
	return l.Store.List(ctx, account)
}

func aWalletListsItsStoreOnlyWhenItMust(n *town) {
	store := &listings{Store: newMemory()}
	issuer, twin := n.reopen(n.issuer, store), n.reopen(n.issuer, store)
	must(issuer.Issue(n.ctx, n.euro.Of(5), 3))
	must(issuer.Tally(n.ctx, n.euro, nil))
	before := store.Load()
	report := n.payAccount(issuer, n.euro.Of(2))
	must(issuer.Check(n.ctx, report))
	if listed := store.Load() - before; listed != 0 {
		n.Errorf("a payment and its check listed the store %d times", listed)
	}
	if must(issuer.Tally(n.ctx, n.euro, [][]byte{report, report})); store.Load()-before != 1 {
		n.Errorf("a tally listed the store %d times", store.Load()-before)
	}
	must(twin.Issue(n.ctx, n.euro.Of(5), 1))
	if left := must(issuer.Tally(n.ctx, n.euro, nil)).Unredeemed; len(left) != 4 {
		n.Errorf("the tally has %d vouchers, and another device has made them 4", len(left))
	}
}

// The order is that of sorting them all, as a TypeScript copy of the wallet does.
func TestTheStockYieldsVouchersInOrderOfUse(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		s, n, wanted := stock{}, newNonce(), Value{Amount: 1 + random.Uint64N(8)}
		var all []*history
		for range random.IntN(40) {
			h := &history{state: state{Value: Value{Amount: 1 + random.Uint64N(6)}}, id: hash("", bigEndian.AppendUint64(nil, random.Uint64()))}
			s.add(h)
			all = append(all, h)
		}
		key := func(h *history) uint64 {
			k := h.Amount<<32 | uint64(bigEndian.Uint32(h.id[:])^bigEndian.Uint32(n[:]))
			if h.Amount < wanted.Amount {
				return 1<<62 - k
			}
			return k
		}
		slices.SortFunc(all, func(a, b *history) int { return int(int64(key(a) - key(b))) })
		if got := slices.Collect(s.bestFor(wanted, n)); !slices.Equal(got, append([]proof.Hash(nil), idsOf(all)...)) {
			t.Fatalf("for %d of %d vouchers the order is wrong", wanted.Amount, len(all))
		}
	}
}
