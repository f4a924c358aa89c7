# `up` stopped the whole network in the middle of `recover`

**Found by** the tester of the operator's tools, a model.

**How it showed.** A local network had lost its replicas' data. The operator ran `up` and then `recover`, as `status` advised. Just after the new roster, `up` said that too many nodes had failed, and stopped the certifiers. `recover` waited for them for ever.

**Cause.** `up` was still waiting for the network to be ready. It counted the replicas that the recovery had retired as failed, in the moment before their successors' folders were there.

**Fix.** A retired node is waited for, and not counted as failed.

**Test.** `TestAStartIsGivenUpForFailedNodesButNotForRetiredOnes`, which failed without the fix.

**Cost.** If most of a shard is retired and no new folders come, `up` waits and does not exit. It names each retired node.
