# At its rate limit a client never read a round of a finished epoch

**Found by** the tester of the clients (a model).

**How it showed.** Go's watch gave 3 of 90 rounds in 40 s, and the same wallet's payments were refused meanwhile. `Round` failed in both SDKs.

**Cause.** An old round takes two calls, and both were repeated every 100 ms. The first took each request as it accrued.

**Fix.** The second call alone is repeated, every 0.5 s. Go also waits that long after any read that is over the limit.

**Test.** `TestOldRoundsAreReadAtTheRateLimit`, and "reads an old round at the rate limit".

**Cost.** None. A token that gets under one request in 6 s, with none saved, still cannot read such a round.
