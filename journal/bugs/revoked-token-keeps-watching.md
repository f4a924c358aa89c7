# A revoked token's `WatchRounds` went on

**Found by** the gateway's tester, a model.

**How it showed.** The stream got all 20 rounds from 4 to 24 s after the revocation.

**Cause.** It never looked at its caller again.

**Fix and cost** are those of [the stream that outlived its token](stolen-token-stream-outlives-its-expiry.md). It checks its token before each batch of rounds, and ends with `unauthenticated`. While rounds are paused it stays open, and is sent nothing.

**Test.** `TestRevokingATokenEndsItsWatch`.
