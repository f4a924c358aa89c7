package voucher

import (
	"testing"
	"time"

	"keelstone.example/keelstone/client"
)

// Each call has time for fewer lookups than the deal has legs, or outputs.
func TestShortSyncsStoreALargeDeal(t *testing.T) {
	const legs = 30
	inTown(t, func(n *town) {
		hurry := func(w *Wallet, n *town, token string) {
			w.client = n.connect(client.Options{Token: token})
			for range 8 {
				if balance := w.Balance(n.euro); balance != legs && w.UpToDate() {
					n.Errorf("a wallet is up to date with %d of %d", balance, legs)
				}
				_, _ = w.Sync(n.within(8 * time.Second)) // which may run out of time
			}
			if balance := w.Balance(n.euro); balance != legs {
				n.Errorf("after 8 calls a wallet has %d of %d", balance, legs)
			}
			if n.settled(w, n.euro.Of(legs)); !w.UpToDate() {
				n.Error("a wallet is not up to date after a whole Sync")
			}
		}
		tills, phones := n.addToken("till", "--rate", "2", "--burst", "7"), n.addToken("phone", "--rate", "2", "--burst", "7")
		committed := func(n *town) {
			must(n.issuer.Issue(n.ctx, n.euro.Of(1), legs))
			till := n.wallet()
			must(till.Sync(n.ctx))
			payment := n.sign(n.issuer, must(till.Invoice(n.ctx, n.euro.Of(legs))))
			want(n, till.enter(n.ctx, must(parsePayment(payment))), nil) // as a Collect does before it runs out of time
			want(n, n.issuer.Submit(n.ctx, payment), nil)
			hurry(till, n, tills)
		}
		refundsThatOnlyAReceiptHas := func(n *town) {
			must(n.issuer.Issue(n.ctx, n.euro.Of(1), legs))
			p := n.abandoned(n.issuer, n.euro.Of(legs))
			want(n, n.issuer.send(n.ctx, facts{}, p.spends()[:legs]), nil) // all but the guard
			want(n, n.issuer.Await(n.ctx, p.encode()), ErrAborted)
			storeOf(n.issuer).lose(heldRecord)
			hurry(n.restart(n.issuer), n, phones)
		}
		sideBySide(committed, refundsThatOnlyAReceiptHas)(n)
	}, "--shards", "1", "--replicas", "1")
}
