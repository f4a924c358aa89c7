# A spend that was sent again heard *expired*, with a clock only 4 s behind

**Found by** the tester of the fixes to clients' answers, a model.

**How it showed.** A wallet got *unknown*, and sent the spend again. It had been certified in between. A mock gateway answered with a
proof from just before that, and the SDK said *expired*.

**Cause.** An expiry must be dated [six rounds after the spend was sent](lying-gateway-makes-up-a-deadline.md). That was counted
from the first request, so that a `Spend` after a `Submit` would hear a true expiry. The wait between the two used up the six rounds,
and left no margin for the clock.

**Fix.** The six rounds count from the present request, in both SDKs. Their memory of when a spend was first sent is gone.

The two cases cannot be told apart. A true deadline 2 s into the second request, and a round from just before it seen by a clock that is
2 s behind, give the same dates, and a liar can wait the 2 s. Holding the result and looking the state up six rounds later would keep
*expired*, but would tell it up to sixteen rounds after the acceptance. It was weighed on paper.

**Tests.** `TestASpendThatIsSentAgainJustBeforeItsDeadlineIsNotProvedExpired`, and its TypeScript twin. They replace
`TestADeadlineCountsFromTheFirstCall` and its twin, which required the very answer that a slow clock makes false.

**Cost.** A spend that is sent again under six rounds before its deadline, and then expires, is *unknown*, marked unproven. It is told
at the same moment, and the advice is the same. One that is past its last round is still *expired* and dead.

**What remains** is the clock that is [over six rounds behind](slow-clock-hears-expired-of-certified-spend.md#what-remains).
