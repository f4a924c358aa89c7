# A rescan never fitted its token's burst

**Found by** the clients' tester, a model.

**How it showed.** With `--rate 1 --burst 2`, one scan timed out on its receipt. Every rescan was then *undecided*, as rate limited. Both SDKs.

**Cause.** A rescan sends the ticket and each abandoned receipt before its own. Those are answered at once, so the bucket had no time to
refill, and the next rescan began again.

**Fix.** A receipt waits out a rate limit, for up to 15 s and within the time that the scan has.

**Tests.** `rateLimits` in Go, and "a rescan waits out its rate limit at each receipt".

**Cost.** A scan over its rate takes longer, where it was undecided at once.
