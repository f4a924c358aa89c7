# `recover` hung beside one dead replica of another shard

**Found by** the tester of restoring (a model).

**How it showed.** Shard 0 of three and one replica of shard 1 were lost. `recover` waited for ever for the rounds in flight.

**Cause.** Those were four of seven candidates, so no replica could sequence. `recover` counted only the three in the lost shard, so it did not either.

**Fix.** With [quorums by shard](../the-records-quorums.md), the other shards have one as long as they have their majorities. If they have not, they are silent, and `recover` says so.

**Test.** Theme 77.

**Cost.** None of its own.
