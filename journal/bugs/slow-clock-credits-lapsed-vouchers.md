# One slow clock got lapsed vouchers credited

**Found by** the issuers' tester (a model), on real processes.

**How it showed.** Two certifiers were down, and a third's clock was ten minutes slow. A voucher that was redeemed 15 s after its lapse was credited in full.

**Cause.** The books took a round's date for the time of its payments. A date is only a lower bound. When the slow certifier's vote is needed, dates stand still until its clock reaches them, and then follow it.

| Option | Verdict |
|---|---|
| Refuse every date that repeats its parent's | No shop is credited for the outage, however far off the lapse is |
| Use the next date that moves | If the slow clock catches up, that date lags too. It credits the same payment ten minutes later |
| Count rounds from earlier dates | Shows both kinds of lag, and never changes. Blind to a pause of the rounds |
| Have certifiers sign their clocks | Changes the servers and the header, for a rule that is the clients' |
| **Count from earlier dates, and for a date that stands, back from the next that moves** | Chosen. Only this was built |

Neither count is made while the wallet's own clock is before the lapse, as whatever is certified by then is in time. So sales and passes go on through such an outage.

[The first count refused honest payments](leader-changes-make-timely-payments-late.md), so it now needs a standstill too.

**Cost.** After the lapse, one more round is fetched for each report, and up to 14 that reports share. A report from a standstill is `ErrUnsettled` until dates move. If rounds also paused later in that standstill, an honest payment can be listed as `Late`, even one that `Check` credited before the lapse.

**What remains.** Dates that move and lag are seen only by the count. It misses time in which rounds paused, 5 s, and all but one of several standstills, and looks back 131,072 rounds at most. So a pause that is followed by a slow clock's dates can still hide that much lateness. Nothing in the rounds tells it from a shorter pause. `TestOpenAPauseBeforeSlowDatesCreditsNoLatePayment` is expected to fail.

**Tests.** `TestADateThatLagsCreditsNoLatePayment`, and "a date that lags credits no late payment" in TypeScript. Both failed before.
