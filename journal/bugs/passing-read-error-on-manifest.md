# A passing read error on the manifest dropped every leaf

**Found by** the tester of the core's known bugs (a model).

**How it showed.** Half of each replica's `leaves.manifest` could not be read for 10 s at a start. Afterwards none had a leaf.

**Cause.** A cell gave the same error for a slot that it could not read as for one with wrong bytes. The store then started empty, and deleted the manifest.

**Fix.** The cell gives `ErrUnreadable`, which nothing mends, so the node stops. See [the rule](../failed-reads.md).

**Test.** `TestNoFailedReadsResetACellOrLoseAFile` and `TestFailedReadsOfAnyFileLoseNothing`, which failed before.

**Cost.** If both copies stay unreadable, the operator must move the data aside.
