# A peer's leaves were merged in before they were checked

**Found by** the fixer (a model) of [failed reads](failed-reads.md), by reading.

**How it showed.** In a unit test, wrong leaves went into a sound subtree. Loading the tree would find them, but the replica's own copy was spoilt by then, and it might have been the last honest one.

**Cause.** Only a copy that replaced a subtree was checked first.

**Fix.** A peer's leaves are read together with the held ones, and merged only if they give the certified root.

**Test.** `TestWrongLeavesAreNeverMergedIntoAHeldSubtree` tries a forged leaf, a missing one, a state twice, and none.

**Cost.** A replica that catches up by a copy hashes each subtree twice. That was not measured.

**Left.** A round that is stored without its subtree roots gives nothing to compare with, and its leaves are merged as before. To wait for roots could stop every replica at once. Leaves from the archive are merged as before too, as it fills in many passes.
