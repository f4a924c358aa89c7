package voucher

import (
	"strconv"
	"testing"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// Each party has its own client, so each learns of the new committee by itself.
func TestSalesOutlastAChangeOfCommittee(t *testing.T) {
	inTown(t, func(n *town) {
		seller, early, informed, asleep := n.purse(n.tickets.Of(1), 3), n.wallet(n.euro.Of(5)), n.wallet(n.euro.Of(5)), n.wallet(n.euro.Of(5))
		for _, w := range []*Wallet{seller, early, asleep} {
			w.client = n.connect(client.Options{})
		}
		offer := func() *Sale { return must(seller.Offer(n.ctx, n.tickets.Of(1), n.euro.Of(4))) }
		buy := func(buyer *Wallet, s *Sale, payment []byte) {
			want(n, s.Collect(n.ctx, payment), nil)
			want(n, buyer.Await(n.ctx, payment), nil)
			n.settled(buyer, n.euro.Of(1), n.tickets.Of(1))
		}
		signed, shown := offer(), offer()
		payment := n.sign(early, signed)
		n.replaceCertifier(int(shown.invoice.checkpoint.Votes[0].Signer))
		buy(early, signed, payment)

		want(n, second(informed.client.Verifier().Verify(shown.invoice.checkpoint)), proof.ErrNeedsRefresh)
		buy(informed, shown, n.sign(informed, shown))

		fresh := offer()
		want(n, second(asleep.client.Verifier().Verify(fresh.invoice.checkpoint)), proof.ErrUnknownEpoch)
		buy(asleep, fresh, n.sign(asleep, fresh))
		n.settled(seller, n.euro.Of(12), n.tickets.Of(0))
	})
}

func (n *town) replaceCertifier(number int) {
	seat := strconv.Itoa(number)
	n.nodes.Nodes("certifier")[number].MayDie()
	replace := n.nodes.Go("certifier", "replace", "--dir", n.nodes.Folder(), "--seat", seat)
	defer replace.Interrupt()
	n.nodes.ApproveNewcomer(replace, number)
	n.nodes.AwaitNewcomer()
	n.nodes.Await("the new committee", func() bool { return must(n.client.Latest(n.ctx)).Epoch == 1 })
}
