# Dates that once ran ahead made every payment destroy its voucher

**Found by** the tester of the core (a model), on real processes.

**How it showed.** Five certifiers' clocks were 400 days fast for 4 s, and were then mended. A voucher with 30 days left was paid to a shop's account. The till said *lapsed*, the books credited nothing, and the payer had lost the price. `status` named no problem.

**Cause.** No round is dated before its parent, so all later rounds kept that date. Till and payer judged the lapse by their own clocks before the money moved, and by the round's date afterwards.

**Fix.** A wallet notes the date of each newest round and bundle that it verifies, which takes no further request. It makes no invoice, and signs, takes, claims and redeems nothing, on terms that this date has passed. A payer with no signal goes by the round in the invoice. `Redeem` still takes vouchers that have lapsed by the device's clock too. `status` reports `dates_ahead`.

**Cost.** A shop cannot redeem such vouchers, even as late, until its own clock reaches the lapse. A wallet with a slow clock now refuses what has really lapsed.

## Open: dates do not come back

Such vouchers are kept, but nobody can be credited for them, so their issuer must replace them. No mirror or file shows a state unspent until the real time reaches the date. A payment that is already signed when the dates jump can still be certified late: a spend is bounded by a round's number, and not by its date.

| Option | Why not |
|---|---|
| Let a date go back | Released clients take a later round with an earlier date for a fork, refuse its answers, and report it with `Witness`. Released nodes refuse such a header. `proof.RoundAt` searches by date. A round that was dated ahead would also stay valid, and later pass for recent |
| Let it go back only at a new committee | The clients' rule does not look at the committee |
| Limit how far one round's date may move | After a long outage dates must jump, and a certifier cannot tell that from a wrong clock. Dates would lag instead, which credits lapsed vouchers |
| Credit a payment whose date is ahead of the issuer's clock | The same report would be credited today and late once the date has come. Released issuers would refuse it |

None was built. The first needs a change to every verifier before any network uses it.

**Tests.** `TestNoMoneyMovesThatTheRoundsDatesCallLapsed`, "no money moves that the rounds' dates call lapsed" in TypeScript, and the case `dates_ahead` of `TestTheCauseIsBlamedAndNotItsVictims`. `TestOpenDatesComeBackOnceFiveFastClocksAreMended` is expected to fail.
