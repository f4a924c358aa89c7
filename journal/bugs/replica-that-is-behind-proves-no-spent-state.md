# A replica that may be behind proves no spent state

**Found by** the tester of the core (a model).

**How it showed.** With three certifiers down, each replica stalled or restarted once. Or a replica missed its shard's last entry, and then alone survived. Lookups of states that those replicas had as spent were refused, though the guarantees say that they are still proved.

**Cause.** `Prover.Lookup` sends a whole batch back unless five seats have shown that the replica is caught up, and it has the gateway's newest round. Only *unspent* needs either.

**Fix.** A replica that is behind, and has the round that is asked for, proves a batch's spent states and sends back the rest. Once a shard has had no leader for 4 s, and no replica has the newest round, the gateway asks for the replica's own. It passes on no proof from before the caller's minimum round, and no confirmation lets an old *unspent* through.

**Tests.** `TestAReplicaThatRestartsInAPauseProvesSpentStates`, `TestALoneReplicaThatMissedAnEntryProvesSpentStates` and `TestALoneReplicaThatIsBehindIsAskedForSpentStates` failed before. They restart one replica, so `TestASpentStateIsProvedInAPauseAfterEveryReplicaHasRestarted` was later added to play the tester's whole script. It fails with the replica's part of the fix undone.

The simulation's check `stale-answer` forbade any proof from an old round. It was first eased to allow any replica one of a spent state, and two reviews (models) objected: a replica that was only starting then gave a gateway that knew no round yet an old proof, beside a sound leader. A replica now does so only if the gateway marks the lookup *stranded*, as it does in a pause or after 4 s with no leader. The check is as strict as before for every other lookup. `TestAReplicaThatMayBeBehindProvesNothingUnlessItsShardIsStranded` shows that.

**Cost.** Such a proof is as of an old round. A bundle needs one round for all its states, so one that spans this shard and another is still refused.
