# A wallet whose clock was behind heard *expired* of a certified spend

**Found by** the tester of the clients' known limits, a model. The manual had admitted it.

**How it showed.** With a clock 15 s behind, a mock gateway passed off a proof from just before the spend was certified as its expiry.

**Cause.** The proof had to be dated after the request began, by the device's clock. The SDKs trusted that clock even when the proof
itself, dated 12 s in its future, showed it to be wrong.

**Fix.** No round is dated over 5 s ahead. One that seems to be shows that the clock is behind, and the outcome is *unknown*, marked
unproven. Time since the request began is counted on the monotonic clock, so setting the clock meanwhile changes nothing. With
[the bound on deadlines](lying-gateway-makes-up-a-deadline.md), a clock that is under six rounds behind gives a liar nothing from
before the request.

**Test.** `TestOnlyARoundThatCouldBeTheDeadlineShowsAnExpiry`, and its TypeScript twin. It replaces a test that required *expired*
from a clock that was a minute behind.

**Cost.** A device whose clock is over about 5 s behind hears *unknown*, marked unproven, of a true expiry.

## What remains

This is only part of a fix. With a clock over six rounds behind, a liar can choose a proof whose date suits that clock, or wait until
the one that it has does. For a clock 15 s behind, that wait is about 8 s. No check by the client alone can stop it: every byte and
every reading of its clocks is the same as for a right clock and a true expiry 15 s earlier. It needs something that the client chose
and certifiers signed, such as a nonce that five seats sign with their newest round. That is a new protocol, and was not tried.

**Checked by a new tester (a model).** The argument holds for a very slow clock. But on a resend the earlier wait uses up the six rounds, so a liar needs a clock only 4 s behind. That is [fixed](resend-with-slow-clock-hears-expired.md).

**Read again by another model.** The argument holds for a client that only listens: a liar can replay the true history, late by
just as much as the clock is behind. But the nonce needs no new protocol. A client can spend a new state of its own, and
[look the state up from that round on](unspent-is-out-of-date.md#a-liar). The SDKs do not do so at each expiry. It would add a
spend for each that expires, just when the network cannot certify them, and tell of the expiry after the tenth round. Nor would it
leave the holder safer: the same liar can say a true *expired*, and [have the spend certified a round later](lying-gateway-makes-up-a-deadline.md#what-remains-and-why).

**Closed** by [a confirmed lookup after each expiry](../confirmed-answers-in-the-client.md): `TestASlowClockIsNotToldExpiredOfACertifiedSpend`.
