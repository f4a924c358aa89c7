package voucher

import (
	"errors"
	"testing"
	"time"
)

// The nodes here share one clock, so each case gives the issuer the dates that a slow clock would have made.
func TestADateThatLagsCreditsNoLatePayment(t *testing.T) {
	inTown(t, func(n *town) {
		terms := Terms{n.euro.Issuer, "Happy hour", time.Now().Unix() + 60}
		holder, other := n.wallet(terms.Of(1)), n.wallet(terms.Of(1))
		lapse, began := time.Unix(terms.Lapses, 0), must(n.client.Latest(n.ctx)).Round
		redeemAt := func(w *Wallet, at time.Time) (report []byte, round uint64) {
			time.Sleep(time.Until(at))
			report = must(w.Redeem(n.ctx, terms, "shop"))[0]
			return report, must(w.committedIn(n.ctx, must(parsePayment(report)).deal))
		}
		early, earlyRound := redeemAt(holder, lapse.Add(-15*time.Second))
		late, lateRound := redeemAt(other, lapse.Add(15*time.Second))
		time.Sleep(5 * time.Second)
		newest := must(n.client.Latest(n.ctx)).Round
		trueDate := func(round uint64) time.Time { return must(holder.dateOf(n.ctx, round)) }
		// lagging holds the dates back by some time, from the round at which the outage begins and until the one that ends it.
		lagging := func(lag time.Duration, until uint64) func(uint64) time.Time {
			return func(round uint64) time.Time {
				if round <= began || round >= until {
					return trueDate(round)
				} else if slow := trueDate(round).Add(-lag); slow.After(trueDate(began)) {
					return slow
				}
				return trueDate(began)
			}
		}
		// paused has the rounds stop just before the lapse, and go on with a date that stands still.
		paused := func(until uint64) func(uint64) time.Time {
			return func(round uint64) time.Time {
				if round >= until {
					return trueDate(round)
				}
				return lapse.Add(-time.Duration(10+lateRound-min(round+1, lateRound)) * time.Second)
			}
		}
		// hurried has right dates, of rounds that came quicker than their length. The early payment is just in time.
		hurried := func(round uint64) time.Time {
			return lapse.Add(-time.Second + trueDate(round).Sub(trueDate(earlyRound))*3/4)
		}
		const never = 1 << 20
		for name, c := range map[string]struct {
			date        func(uint64) time.Time
			early, late error
		}{
			"right dates":           {trueDate, nil, ErrLapsed},
			"still standing":        {lagging(time.Hour, never), ErrUnsettled, ErrLapsed},
			"stood, and then right": {lagging(time.Hour, newest), nil, ErrLapsed},
			"stood, and then slow":  {lagging(25*time.Second, never), nil, ErrLapsed},
			"extra rounds":          {hurried, nil, ErrLapsed},
			"paused, and standing":  {paused(never), nil, ErrUnsettled},
			"paused, and right":     {paused(newest), nil, ErrLapsed},
		} {
			office := n.restart(n.issuer)
			for round := range newest + 10 {
				office.dates.add(round, c.date(min(round, newest)))
			}
			tally := must(office.Tally(n.ctx, terms, [][]byte{early, late}))
			if !errors.Is(tally.Refused[0], c.early) || !errors.Is(tally.Refused[1], c.late) || tally.Redeemed["shop"] > 1 {
				n.Errorf("%s: of rounds %d and %d, the tally refuses %v", name, earlyRound, lateRound, tally.Refused)
			}
			want(n, office.checkInTime(n.ctx, must(parsePayment(late))), c.late)
		}
	}, "--shards", "1", "--replicas", "1")
}

// The nodes share the wallets' clock, so the wallets are given a slow one. They cannot tell that from dates that are ahead.
func TestNoMoneyMovesThatTheRoundsDatesCallLapsed(t *testing.T) {
	inTown(t, func(n *town) {
		began := time.Now()
		terms := Terms{n.euro.Issuer, "Happy hour", began.Unix() + 30}
		alice, bob, till := n.wallet(terms.Of(5)), n.wallet(terms.Of(5)), n.wallet()
		var link *Link
		for _, text := range n.issuer.Links(must(n.issuer.IssueLinks(n.ctx, "gifts", terms.Of(1), 1))) {
			link = must(ParseLink(text))
		}
		early := must(till.InvoiceTo(n.ctx, terms.Of(3), "shop"))
		payment := n.sign(bob, early)
		time.Sleep(time.Until(time.Unix(terms.Lapses+2, 0)))
		// slow returns a wallet that has seen no round yet.
		slow := func(w *Wallet) *Wallet {
			w = n.restart(w)
			w.clock = func() time.Time { return began }
			return w
		}
		releasedTill := must(till.InvoiceTo(n.ctx, n.euro.Of(3), "shop"))
		releasedTill.invoice.price = terms.Of(3)
		early.wallet = slow(till)
		for call, err := range map[string]error{
			"InvoiceTo": second(slow(till).InvoiceTo(n.ctx, terms.Of(3), "shop")),
			"Offer":     second(slow(alice).Offer(n.ctx, terms.Of(3), n.euro.Of(1))),
			"Sign":      n.trySign(slow(alice), releasedTill),
			"Collect":   early.Collect(n.ctx, payment),
			"Redeem":    second(slow(alice).Redeem(n.ctx, terms, "shop")),
			"Claim":     slow(alice).Claim(n.ctx, link),
		} {
			if !errors.Is(err, ErrLapsed) {
				n.Errorf("%s gives %v", call, err)
			}
		}
		n.outlastInvoices()
		n.settled(alice, terms.Of(5))
		n.settled(bob, terms.Of(5))
	}, "--shards", "1", "--replicas", "1")
}
