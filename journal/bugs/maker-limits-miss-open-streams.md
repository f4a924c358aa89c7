# A maker's new limits missed its devices' open streams

**Found by** the gateway's tester, a model.

**How it showed.** Ten seconds after the quotas were set to 0, 50 of 50 spends on an open stream were certified.

**Cause.** A device's limits were renewed only when it showed a token.

**Fix and cost** are those of [the stream that outlived its token](stolen-token-stream-outlives-its-expiry.md). Each review applies the maker's present limits.

**Test.** `TestAMakersNewLimitsReachAnOpenStream`.
