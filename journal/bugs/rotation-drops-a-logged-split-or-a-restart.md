# A rotation could drop a logged split, or a recovery

**Found by** the models that wrote [the rule for splits](../five-seats-confirm-a-roster.md#what-remains) and [the one for stored rounds](move-unchecked-after-a-full-stop.md), by reading. Unit tests show the rotation's choice, and nothing has played what follows.

## A split

**How it showed.** A thief's split is shown to a shard by five seats. Two of them hide it from the rotation, and a third is down. The shard may have logged it, and then waits until the same split is asked for.

**Cause.** Three certifiers had to list it, and only two honest ones answered.

**Fix.** If one of the operator's replicas of that shard lists the split, a silent seat counts as listing it.

**Test.** `TestARotationKeepsASplitThatItsShardMayHaveLogged` failed before.

**Cost.** A replica that lies, which is outside the fault model, can have a rotation split its shard if two seats lie too and a third is down. The new shard gets the operator's own replicas.

## A recovery

**How it showed.** Another copy of the operator's folder recovered a shard. After a full stop, the five certifiers that answer have that roster and only earlier rounds, and no replica answers. The rotation took the restart for one that never happened.

**Cause.** A stored round was taken for the newest.

**Fix.** It waits for five running certifiers. A thief's roster may keep them from starting, so it names the ways on: `--keep` for that shard's replicas, or `--force`.

**Test.** `TestARotationDropsNoRecoveryOnTheWordOfStoredRounds` failed before.

**Cost.** That flag, after both a full stop and a thief's restart.
