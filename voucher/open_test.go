package voucher

import (
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/test/known"
)

// Each call has time for fewer lookups than the deal has legs, and what it has proved is lost with the program.
func TestOpenShortSyncsStoreALargeDealThoughTheProgramRestarts(t *testing.T) {
	known.Skip(t)
	const legs = 30
	inTown(t, func(n *town) {
		token := n.addToken("till", "--rate", "2", "--burst", "7")
		must(n.issuer.Issue(n.ctx, n.euro.Of(1), legs))
		till := n.wallet()
		payment := n.sign(n.issuer, must(till.Invoice(n.ctx, n.euro.Of(legs))))
		want(n, till.enter(n.ctx, must(parsePayment(payment))), nil)
		want(n, n.issuer.Submit(n.ctx, payment), nil)
		till.client = n.connect(client.Options{Token: token})
		for range 8 {
			till = n.restart(till)
			_, _ = till.Sync(n.within(8 * time.Second)) // which may run out of time
		}
		n.has(till, n.euro.Of(legs))
	}, "--shards", "1", "--replicas", "1")
}

// Rounds pause for a minute, and go on with the dates of a clock that is a minute slow. They look just as if they had not paused.
func TestOpenAPauseBeforeSlowDatesCreditsNoLatePayment(t *testing.T) {
	known.Skip(t)
	inTown(t, func(n *town) {
		terms, lapse := n.lapsing()
		holder := n.wallet(terms.Of(1))
		lapse()
		report := must(holder.Redeem(n.ctx, terms, "shop"))[0]
		for round := range must(n.client.Latest(n.ctx)).Round + 1 {
			n.issuer.dates.add(round, must(holder.dateOf(n.ctx, round)).Add(-time.Minute))
		}
		want(n, second(n.issuer.Check(n.ctx, report)), ErrLapsed)
	}, "--shards", "1", "--replicas", "1")
}
