# A sequencer that had missed a rotation left a shard out for good

**Found by** the tester of the operator's changes (a model).

**How it showed.** A replica of shard 0 was down during `operator rotate`, came back without the new key, and took the lead. Another shard was split. It then certified nothing more, its accepted spends expired, and every node was `ready`.

**Cause.** The node could take no later roster, but judged its health by the one that it had. The sequencer leaves out an offer whose split its roster lacks, and a shard builds nothing past a split that is not certified.

**Fix,** in two parts, as either alone leaves a case.
- A node that is shown a roster with nodes that it lacks, and cannot take it, is not ready, says why, and yields (`node/outdated.go`). If it cannot verify that roster, three certifiers must show it.
- A shard logs a split only once the sequencer has said that it knows of it. So if *every* replica of shard 0 is behind, the split waits and the shard goes on serving.

**A first idea that was wrong.** I meant to make a node unready as soon as the certifiers had any roster that it could not take. During a rotation, a thief's replicas are in just that position, and the operator's replicas copy from them only while they are ready. They would have been shut out after 15 s, with the only copy. So the test is whether the node's own roster lists every server, which is also what the rotation already used.

**Tests.** `TestAShardLogsNoSplitThatTheSequencerWouldLeaveOut`, `TestALeaderThatCannotTakeTheRosterYields` and `TestANodeIsOutdatedOnlyByTheOperatorOrThreeCertifiers` failed with the rules taken out. `TestASequencerThatMissedARotationHoldsUpNoSplit` plays the whole on real processes.

**Cost.** A node that has refused some certifier's roster asks all seven each second, not one peer. A gateway that misses a new node fails its readiness check, though it could still serve most shards.

**Not tried.** Three certifiers that cannot take the roster would refuse the split's round. They are now unready, but nothing holds the split back for them.
