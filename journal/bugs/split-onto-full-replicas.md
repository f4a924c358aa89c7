# A split gave half of a healthy shard's states to replicas that were full

**Found by** the tester, a model, of the system's limits.

**How it showed.** The new replicas' disks held the copy, and then had under 256 MiB free. `split` succeeded, and half of all spends were refused as *full*. A split cannot be undone.

**Cause.** The handover began once most new replicas kept up with the rounds. Their reports said nothing of room.

**Fix.** `SplitProgress` says whether the replica is full, and a full one does not count. The split waits, and can still be cancelled.

It goes ahead if the old shard is full too. Those states are frozen already, and if both shards share disks, only the split's end can free them.

**Not done.** The command does not check the disks beforehand, as they can fill during the copy anyway. While it waits, only `status` says why.

**Tests.** `TestASplitWaitsUntilMostNewReplicasHaveRoom` and `TestAFullShardSplitsOntoFullReplicas`.
