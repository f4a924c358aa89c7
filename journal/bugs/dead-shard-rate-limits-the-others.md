# A dead shard got the other shards' spends refused

**Found by** the tester who checked a record of clients' requests, a model.

**How it showed.** One shard of three was killed. A terminal that sent 37 spends a second, well within its token's rate, had its spends
of the sound shards refused as *rate limited*.

**Cause.** The gateway tells a client to retry *no quorum*, which the SDKs do about thirty times. It charged each try to the token.

**Fix.** A request that is refused because its shard cannot be reached gets its token back, up to 32 times the caller's rate, so that a
flood stays bounded. The daily quota had the same fault, in a pause too, and is given back for any *no quorum*.

**Test.** `TestRetriesForADeadShardLeaveATokenItsRateAndQuota`, whose fifth try was rate limited.

**Cost.** While a shard is dead, a caller can draw that many more refusals.
