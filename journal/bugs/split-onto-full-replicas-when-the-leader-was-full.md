# A waiting split went ahead when only the old shard's leader was full

**Found by** the tester of full disks (a model), on real processes.

**How it showed.** A split waited, as its new replicas were full. The old leader's disk then ran low. The lead moved and the old shard had room, but the split had been logged, and every spend of the upper half was refused as *full*.

**Cause.** "The old shard is full too" went by the measure for admission, which is the worse of the leader's room and its followers'. The split's tick came before the leader yielded.

**Fix.** The old shard counts as full only if no majority of the replicas that report has room. To go by the followers alone would have left a full shard of one replica waiting for ever.

**Test.** `TestASplitGoesOnWaitingWhenOnlyTheOldLeaderIsFull`, which failed before.
