# Changes of leader made the books refuse timely payments

**Found by** the tester of the voucher fixes, a model, on real processes. It came from [the fix for slow clocks](slow-clock-credits-lapsed-vouchers.md), and was never released.

**How it showed.** With every clock right, twelve leaders were restarted 11 s apart. All eight redemptions of the last 9 s before a lapse were then *late*, and the shops were owed nothing.

**Cause.** The books took rounds that outnumber their seconds for dates that lag, and allowed one extra round in 256. That was a guess. A new leader gets an extra round, up to one in ten, and a new sequencer more.

**Fix.** Dates never go back, so they can come to lag only by standing still, or across a pause. A sound network's dates never stand still. So the count now only says where to look, and a payment is late only if a standstill is found there that is long enough. The allowance is deleted.

| Option | Why not |
|---|---|
| Allow one round in ten, or in two | Still a guess, and it hides a true lag in proportion |
| Delete the count | A slow clock's dates, once they move again, would credit late payments for as long as it is needed |

Only the chosen one was built.

**Cost.** Up to about 50 more rounds are fetched for each count that looks short, which other reports mostly share. Of several standstills only one is found, so the error is towards crediting.

**Tests.** The case of extra rounds in `TestADateThatLagsCreditsNoLatePayment`, and in its TypeScript twin. Both failed before.
