# Under a small memory cap, a shard refused for good and blamed the load

**Found by** the tester, a model, of the system's limits.

**How it showed.** With a cap of 112 MiB and 8M leaves, a shard refused even 20 spends a second as *overloaded*, and `status` told the operator to look at the processors.

**Cause.** A replica's fixed tables, and the part of the cap that Go does not count, take more than the third of a small cap that the estimate leaves them. So the heap stayed near the cap. After 10 s with nothing in flight that counts as full. But only a leader timed it, for one term, and being full moved the lead, so the next leader began again.

**Fix.** Every replica times its own strain, whoever leads (`shard/room.go`). The timer in `flow` is gone. Followers report the result, so the shard is full [once a majority lacks room](roomy-leader-fills-its-followers.md).

**Not done.** Such a shard still takes no spends: it now says why, and `status` says to raise the cap. A fixed allowance in `flow.SpareMemory` would say *full* 10 s sooner, but would be one more guess at what the heap already measures. So under a cap of less than about 500 MiB, the forecast of days left is too hopeful.

**Test.** `TestAShardWhoseReplicasAllStayShortOfMemoryIsFull`.
