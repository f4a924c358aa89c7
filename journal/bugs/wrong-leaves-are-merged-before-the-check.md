# A peer's leaves were merged in before they were checked

**Found by** the fixer (a model) of [failed reads](../failed-reads.md), by reading.

**How it showed.** In a unit test, wrong leaves went into a sound subtree. Loading the tree would find them, but the replica's own copy was spoilt by then, and it might have been the last honest one.

**Cause.** Only a copy that replaced a subtree was checked first.

**Fix.** A peer's leaves are read together with the held ones, and merged only if they give the certified root.

**Test.** `TestWrongLeavesAreNeverMergedIntoAHeldSubtree` tries a forged leaf, a missing one, a state twice, and none.

**Cost.** A replica that catches up by a copy hashes each subtree twice. That was not measured.

**Thin rounds.** A round that is stored without its subtree roots gave nothing to compare with. A replica copies such a round when its shard has long been down, and then the shard's cut has usually not moved since. So the newest round's roots are used if its cut is the same. A round that cannot be read no longer waives the check either. `TestWrongLeavesOfAThinRoundAreNotMergedIfTheShardHasNotMovedSince` fails without the first.

**Left.** If the shard has moved since the thin round, its leaves are merged as before, and checked at the first round that has roots. No proof is made meanwhile. To wait for roots could stop every replica at once. Leaves from the archive are merged as before too, as it fills in many passes.
